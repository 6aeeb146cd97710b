# Carts in columns by default, a cheaper writer, and the index's collisions

Unless a row says otherwise, the figures are from `bin/bench-feed seats` and `carts`, one run each, on 4 reserved cores of a Xeon whose other 28 were saturated.
Repeated runs differ by up to 25%.

## Carts

A consumer read 390,000 cart changes per second, or 700,000 with an option that dropped the request. Columns now have the whole request, so the option is gone.
The Java client and the HTTP route expand them to messages with one decoder.

| Encoding, ns per change | Replica | Client's parser | Through gRPC, per second |
|---|---|---|---|
| Repeated fields, from the builder ("Send every successful cart command in lossless columns") | 836 | 365 | |
| The same bytes, written directly as an unknown field ("Encode the cart columns without protobuf builders") | 392 | 317 to 454 | Not over a long range; parsing was 76% of the client's I/O thread |
| **Arrays of fixed-width integers in `bytes` fields** | 250 to 341 | 36 to 48 | 2.0 to 2.4 million once warm; 1.4 to 2.1 in later runs on a busier host, and 1.0 to 1.4 in the first pass |

The arrays take about 115 bytes per change instead of 80, and need no unknown field. The first version stored a TTL in 32 bits, which 366 days exceed;
random histories never drew one, so a test now uses the largest value of each field.

The replica's one thread per stream is the limit: 83% busy at 1.6 million changes/s, with 28% of that in reading and decompressing. Reading the next block on another
thread ("Read the next block of the feed ahead of a consumer") was rejected: 257, 282 and 253 ns against 250, 257 and 284 in alternating runs, and no clear gain through gRPC.

**Encoding several pages at once reached the target.** A page of a segment ends at a rank, so an independent reader can encode it. Six are started ahead, on two threads beside the stream's own;
after any failure the stream's reader continues alone, and reports it. Only two consumers at a time do this, which bounds the pages that stalled ones hold.
The table has million changes/s for 20.6 million changes of the platform workload. One replica, started anew for each run, and the consumer shared 4 cores; the runs alternated.

| | First pass, columns | Later passes, columns | As `listCartChanges` | As messages |
|---|---|---|---|---|
| One thread | 1.93, 1.61, 2.33, 2.21 | 1.5 to 2.5 | 1.5 to 2.7 | 1.5 to 2.7 |
| On the four threads of all streams | 3.26, 4.77 | 4.0 to 5.6 | 3.8 to 5.4 | 2.6 to 3.4 |
| **On two threads of their own** | 5.45, 4.84, 5.44 | 6.0 to 7.2 | 5.0 to 7.1 | 3.0 to 3.6 |

The shared threads were dropped because a read replica's next block would have waited behind up to twelve pages. The host was faster in the later runs, so the last two rows are not comparable.

## The writer

| Per command | Seats before | After | Carts before | After |
|---|---|---|---|---|
| Writer, ns | 261 | 102 | 508 | 387 |
| Writer, allocated bytes | 149 | 13 | 224 | 13 |
| Stored bytes | 26.9 | 29.7 | 36.9 | 36.6 |

These changes were timed together; the shares are those of the earlier profile of seats.

- The writer joined, compressed and framed each block in five new arrays. It now reuses three buffers (15%).
- The index decoded every change to find its seats. It now reads the key column alone (20%).
- Payloads of under 12 bytes stay uncompressed (15%, for 3 bytes).
- The index file is a counting sort into one array, instead of 1,024 growing ones.
- Blocks for read replicas are no longer compressed, which cost as much as for the disk. Their cache is gone too.
- Imports are indexed without objects. Loading 250,000 events had allocated 48 GB on the writer.

Zstandard is half of what remains for carts. On the platform workload's segments (31.9 bytes per change), level 1 takes 180 ns for payloads and results, level -3 takes 151 ns
for 3.5 more bytes, and level -8 takes 126 ns for 7.7 more, which reaches the limit of 40. Level 1 stays.

The sequencer passes an instance of 24 KiB or more on without a second copy: 134 and 139 ns became 112 and 125 with `-Dholds=1000`, and 58 allocated bytes 29.
Without an executor in front, the feed makes 4.7 to 5.4 million successful seat commands per second durable, or 1.8 million on carts. The writer is then
on a core for half of the time, and otherwise waits for its syncs.

## A seat's history

The slowest of 1,000 queries took 236 ms among only 14 million cart changes, and the median 9 ms.

| Cause | Change |
|---|---|
| The hash had 24 bits and was the same in every segment. A seat that shared it with a busy event was a candidate in every page. | A salt per segment. The page takes only the bits that its segment needs, which leaves 2 to 4 more for the hash in the same 3 bytes. |
| The page with an event's creation decoded all other creations in it. | Only their IDs are read. |
| A filter read the last 500 ms without the index. | 100 ms. |
| Each match decodes a block of up to 256 KiB. | The writer ends a block at 64 KiB instead of 128. |
| A process's first query loaded classes for 120 to 510 ms. | The warm-up sends queries. |

| Median and maximum, ms | Before | After |
|---|---|---|
| Owner, 30 million seat changes | 3.3, 13.9 | 1.5, 11.8 |
| History | 26, 46 | 6.2, 18 |
| Owner, 14 million cart changes | 9.0, 236 | 1.8, 22 |
| History, up to 100 changes | 35, 209 | 7.0, 89 (blocks of 128 KiB) |
| Owner, 97 million cart changes, on shared cores with a load average near 90 | | 6.7, 68 |
| History | | 14, 62 |

A history costs about 0.5 ms per block that has one of its changes, so a seat with more than about 150 scattered changes exceeds 100 ms.

## The absent consumer

`bin/bench-feed away 400000 600` on 12 reserved cores, before these changes: of 240 million commands, 141,528,738 succeeded, 91 million failed, 101,313 had an unknown outcome and 7.3 million
were refused. Only the four 10 s intervals around the power loss of all five replicas had less than 100% executed: 98, 0, 31 and 85%. Three feeds, two of them rebuilt, had the same
141,571,335 changes, once and in order, and were read at once at 2.7 to 2.8 million per second each. A change took 28.1 bytes. An owner took at most 50 ms, and a history 96 ms.

## The feed's share of p99 and CPU

`bin/compare-feed` in "Experiment: switches for the feed and for its sync interval" starts a new cluster for each run of `bench --rate 400000 --warmup 6s --duration 16s`, on an idle 32-core AMD EPYC
whose five replicas share one disk. The three variants rotated four times; every check was clean, and nothing was refused. In the first round the host withheld about 4 cores.

| | p99, ms | Replicas' cores |
|---|---|---|
| No feed | 215.9, 211.6, 211.8, 210.9 | 5.2, 4.5, 4.7, 4.3 |
| **The feed, synced every 250 ms** | 214.5, 212.5, 212.6, 212.5 | 5.6, 5.0, 4.9, 5.1 |
| Synced every 50 ms | 213.0, 213.0, 212.6, 212.1 | 5.3, 5.4, 5.2, 5.0 |

So the feed adds 0.8 to 1.6 ms in the undisturbed rounds, most of it in the log's two syncs. It takes 9.2% of the replicas' CPU time, which is 10.2% more than without it; single rounds give 4 to 16%.
That is more than the 6.3% of its own threads in an earlier profile. Smaller syncs were meant to delay the log's less, and gained nothing.

## A failed feed disk at the start

A log that spans two epochs, or exceeds the heap, is executed before the start, and waited for the own feed because the peers were connected later. After a write failure, the configured peers are now connected at once.
Their f may be out of date, since the epoch is not known yet. That was accepted: the alternative, a new feed disk, verifies no copy at all. `FailedFeedDiskTest` failed before the change.

## Wrong guesses

- **"The slowest queries are pauses of a busy machine."** They were hash collisions; the maximum fell tenfold on the same cores.
- **"Imports come first in the platform workload."** They continue during the sale, so a benchmark that started after the last one timed 2% of the history.
