# The feed's CPU time, and carts at catch-up speed

## Problem

The feed's threads took 0.5 µs per command, and a tenth of a replica's CPU time allows 0.2. A consumer read 390,000 cart changes per second.

Parsing once, copying 29 bytes, hashing two index terms, compressing 11 bytes and writing 27 come to an estimated 0.15 µs.
The profile showed three decodes and two encodes of every varint, and a third to a half of the sequencer's time in the table of key ranks.

## Changes

`bin/bench-feed seats` and `carts`, in ns per command, on two cores of a machine with a load average near 100. That is about half the idle speed, and each figure is one run.

| | Seats: sequencer, writer | Carts: sequencer, writer | Bytes per change |
|---|---|---|---|
| Before | 471, 514 | 1,421, about 1,400 | 26.1, 35.3 |
| Index terms without objects | | 1,421, 980 | |
| Columns of the batch's own bytes, and no early commands in the table | 207, 362 | 407, 838 | 25.6, 36.7 |
| The same without the JIT's warm-up | 169, 267 | 316, 511 | |
| Rejected: keys and payloads uncompressed | 183, 198 | | 29.7 |

The two changes of the third row were not timed apart. Only the keys stay uncompressed, since the payloads of carts would exceed 40 bytes.

- Keys and payloads are copied as two words each, and keys are skipped with one `pdep`. They are decoded only for the index.
- Failed commands and derivable keys share one column, so the writer drops them without reading a change.
- The executor runs a command early only if it shares no key with any unexecuted one of a lower timestamp. So it can raise no rank, and with lookahead the table stays empty.
  The simulator checks that premise, because a mistake would make cursors differ between replicas.

On 32 cores at 400,000 commands/s (badd8cc6, against the same with 73e8169d applied), the feed's threads took 9.7%, 9.1% and 9.1% of the replicas' CPU time:
about 0.13 cores each, against an aim of 0.08, in runs of 20 s that include their JIT warm-up. By the medians, the feed added 4.7% of CPU time and 2.6 ms of p99;
the pairs differ by -0.3, 3.8 and 1.8 ms, and the host's contention fell from run to run. So the limit of 2 ms is not shown. The executor's wait for the sequencer
at each checkpoint is new since the 0.5 ms of the first version, and is the first thing to time.

## Carts

A cart was six protobuf objects on each side. Writing their bytes directly would leave the client's parsing. Lossless columns need about 21 fields and a second copy of the
request mapping in each client. The chosen columns have the effect only, and are opt-in: 482 ns to read and serialize and 178 ns to parse, on the same busy cores.

Through a real client, `bin/bench-feed load --workload platform --events 10000` read 2.9 million changes at 484,000, 704,000 and 737,000/s, **far below 2 million**.
That history starts with the import of 9 million sold seats, which travel as messages and count as few changes. They probably take most of the time, but were not timed apart.
Another benchmark shared that machine.

Among 79 million cart changes in one process, on saturated cores, ownership took 14 ms in the median with half of the queries on the hot event. The first took 511 ms,
and the slowest 829 ms, which is not explained. A run with 140 million commands did not finish within its 220 s.

## Notices of expired holds

| Option | Why not |
|---|---|
| Derive them in the client, as before | Every language needs its own tracker. |
| Write them into the feed | Every replica pays for a map of all holds, which must also be in snapshots. |
| An index by expiry | Whether a hold has ended still takes a scan of one TTL, per page. |
| A tracker per subscriber | An HTTP consumer would replay a TTL per page, and it brings back a heap budget per subscriber. |
| **Up to four trackers per process, which belong to nobody** | Chosen. A request uses the one that is furthest ahead without having passed its cursor. They cost nothing until a consumer asks. |

## Wrong guesses

- **"Compression is the cost."** Zstandard was a quarter of the writer's time even after the changes; mispredicted varint loops were the rest.
- **"A test of one HTTP page found a hole in the index."** The page had ended after its 50 ms, with `hasMore`, because classes were loading.
