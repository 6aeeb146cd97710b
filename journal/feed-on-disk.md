# The change feed on disk

## Problem

The feed held 12 s of peak load in memory, and a restart began at the last snapshot. A consumer that was down for 60 s during a
rolling restart missed 582 confirmed sales. The log cannot serve history: it has neither results nor an execution order.

## Decisions

The first and third rows were [replaced later](feed-history-in-snapshots.md).

| Question | Chosen | Rejected, and why |
|---|---|---|
| When may a snapshot replace the last one? | Once the feed is durable through its *horizon*, on this disk or on f+1 peers. It waits without a timeout. | Holding only the truncation: a replay also needs the old snapshot. The watermark instead of the horizon: the ranks between them cannot be computed after a restart. A timeout: the same stall would lose the same range everywhere. |
| Must f+1 feeds have a range even if the own one has it? | No. A replica only converts its copy from log to feed, so the number of copies never falls. | Waiting for peers always would tie every snapshot to their gRPC ports, and protects no copy on another disk. |
| Does a peer's snapshot wait too? | No. The replica records a gap. | The source's horizon can be above a watermark that advances only with this laggard's vote, which would deadlock. |
| What if the disks fail? | Commands are refused once half of the memory is unwritten, here or at a peer that says so. | Refusing when too few peers *confirm* would stop a healthy cluster whose gRPC ports are filtered. |
| What if the sequencer is slower than the executor? | The executor waits. The sequencer does no I/O. | Dropping would leave the same gap on every replica. |
| Overlaps after a replay or a copy | Kept; the later segment counts. Equal ranges have equal changes, so reading needs only a cursor. | Truncating at a start deletes a durable copy before its replacement exists. |
| A rank larger than a block | The block grows. | Continued blocks need a position beside the cursor in every reader. |
| Failed commands after a restart | The batch says that it omits them; the Java client first tries the replicas that have them. | Always answering `OUT_OF_RANGE` would keep old consumers from the history. A second store doubles the writes. |
| Transport between feeds | gRPC, which read replicas need anyway | The peer transport drops messages and has no flow control, so it would need a second transfer protocol. |
| Finding a seat | Per segment, 3 bytes per seat and page in 1,024 hash buckets: two reads per segment. | Estimated only: a Bloom filter per block means 25,000 probes among 100 million changes. A term per 8 seats is smaller, but one hot seat makes its neighbours read every page. |

Records are the commands' own bytes, by column, so a new command needs no new format. The 10 random bytes of a request ID skip the
compressor. A catalog command is stored without its keys, which its payload determines.

## Remaining risks

- Nothing reads old segments in the background, so damage is found by the first consumer.

## Measurements

`bin/bench-feed seats 20000000` and `carts 6000000`, one run each, on 12 cores that other work saturated (load average 70 to 115), so the times are upper bounds:

| | Seats | Carts |
|---|---|---|
| Bytes per change, with the index | 26.1 | 35.3 |
| CPU per command: sequencer, writer | 442, 452 ns | 1,235, 1,368 ns, before the bit filter |
| One thread reads, serializes and parses | 2,370,000/s | 316,000/s |
| Ownership: median, first call | 6 ms, 120 ms | 13 ms, 520 ms |

A cart is slow to read because each becomes several protobuf messages. Columns, as for the seats, would avoid that.

On an otherwise idle 32-core machine, at 400,000 commands/s, the feed added 8.5% of CPU and 0.5 ms of p99 by the medians of three runs;
[another entry](feed-and-reader-targets.md#runs-of-the-feed) has later ones. Its own threads took 0.5 µs per command and replica.

`bin/bench-feed faults 400000 80` killed each replica in turn, cut the power of all five and wiped two, while three other runs shared the machine. Of 32 million commands,
13.5 million were refused and 323,660 unknown. All five feeds then had the same 11,589,197 changes, by count and by the sum of the request IDs; the load generator had seen 11,543,276
succeed. They were read at 1.6 to 2.7 million/s. The promise check's absent subscriber passed `empty-and-corrupt`, `kill-all-and-lose-disks` and `reboot-all-and-lose-disks`.

`bin/bench-feed away` has since replaced that mode, and checks every command. At 400,000/s for 600 s, on 12 cores of a machine with a load average above 100:
63,963,393 commands succeeded, 110 million were refused and 156,730 unknown. Three feeds, two of them rebuilt, had the same 63,990,753 changes. The feed's threads
took 7.6% and 7.1% of the replicas' CPU time in two samples, at 196,000 and 286,000 executed commands/s. A shorter run read only 0.3 million changes/s,
presumably because the restarted replicas were still warming up; the check now waits for that.

## Wrong guesses

- **"Ranking is nearly free, since only early commands enter the table."** A third of the sequencer's samples were probes for absent keys.
  A bit filter in front took it from 557 to 442 ns per command, on a machine with a load average of about 100.
- **"Slices that double in length reach rank 0 in few steps."** They did, in 28, most of them before the cluster existed. Retention then deleted
  those empty segments and raised the floor, so a rebuilt replica answered `from=0` with `OUT_OF_RANGE`. A listing of a test's directory showed it.
- **"A test that times out in a poll has found a gap."** The files showed every gap filled within 6 s. A quadratic assertion had used up the time.
