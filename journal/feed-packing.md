# Packed carts in the feed, and a replica's disk traffic

## Problem

The feed's threads took 0.34 cores per replica at 600,000 commands/s on events and carts, and 0.19 at only 185,000/s with bundles. The aim was half.
With bundles, Zstandard had 38% of that time, the index 35% and the sequencer 20%. **The result is 40% less on carts, 35% with bundles, and 9% on numbered seats.**

Unless stated otherwise, a throwaway program replayed the changes that `bench` had left in a feed, in instances of their real size, at 600,000/s (400,000 for seats), with made-up failures at the workload's share.
The other 28 cores of the Xeon were busy, and runs differ by up to 65%. So the two versions ran at the same time, on two cores each, which they swapped. Compare only within a pair.

## Result

| ns per command | Sequencer before | After | Writer before | After | Bytes per change |
|---|---|---|---|---|---|
| `platform` | 172, 162, 136 | 120, 116, 96 | 462, 462, 339 | 256, 276, 184 | 31.5 to 26.5 |
| `platform-bundles` | 180, 242, 196 | 147, 192, 159 | 819, 1,102, 891 | 492, 699, 546 | 89.4 to 78.2 |
| `onsale` | 208, 121, 149 | 169, 105, 125 | 103, 68, 87 | 114, 73, 83 | 28.4 |
| One real replica, `platform` at 150,000/s, one run | 223 | 160 | 487 | 263 | |

- **The sequencer** finds an instance's offsets in one pass, and then copies column by column into arrays of the exact size. `bin/bench-feed carts` shows almost none of this gain.
- **The writer** packs a cart change while it lists its index terms (`CartPacker`). A request's events and items repeat those of its result, and most other fields those of the previous change.
  By itself, against the same code under cluster version 1: 466 and 483 ns became 285 and 298, and with bundles 974 and 974 became 686 and 642.

A change is packed only if its bytes come back exactly. Exchanges, scans, channels and all other commands are compressed as before. Segments of format 3 start with cluster version 2.
Archives and read replicas still write format 2; a read replica assumes the highest version until it has heard of one.

**Cost.** Reading and decoding a block took 217, 205 and 195 ns per change instead of 166, 176 and 147, and with bundles 424, 867 and 476 instead of 303, 806 and 334.
One consumer in `bin/bench-feed carts` took 608, 411 and 538 ns per change, against 445, 311 and 409 with 0.5.0; two pairs with the commit before the packing differed by 15 and 22%.
Every voter writes every change at the peak, while only a consumer that has fallen out of memory reads the disk. The rate through gRPC was not measured again.

The writer allocates 20 more bytes per command with bundles or random IDs. Nothing allocates less by more than 7.

## Options

| Payloads and results, per change | `platform`: bytes, ns | Bundles | |
|---|---|---|---|
| Zstandard, level 1 | 15.5, 229 | 49.8, 540 | A C program on the same columns, best of three |
| Level -3 | 19.5, 191 | 66.3, 411 | |
| Level -8, with Huffman coding and matches from 7 bytes | 19.5, 162 | 58.6, 322 | |
| Huffman coding only | 27.6, 90 | 66.7, 210 | Exceeds 40 bytes per change on `platform` |
| XOR with the previous record, for any schema | | | Not built: lists of items are not aligned |
| Packing through `CartChangeReader` (9a1ad96f) | | | The writer took 254 and 645 ns, in single profiled runs |
| **Packing with an item's last three varints as one word** | | | 226 and 530 ns, likewise |

Decoding a page on the consumer's thread (84be3776) was not faster. Remembering whether an index is from 0.5.0 (6d5fece5) took a seat's history from 8.3, 8.5 and 17.9 ms to 7.2, 7.3 and 16.0,
but was reverted: the answer is wrong once an index file is replaced under a running feed.

## What stands in the way

The profiles are flat, and the JVM's default inlining limits change nothing. An item costs about 20 ns to pack and index, and 25 to read and verify. A bundle has 10 index terms per change,
which are 31 of its 78 bytes. One term for four seats would need fewer, but would make a seat's history read more pages. On numbered seats, a quarter of the sequencer's time is per step of 10 ms, not per command.

**Open:** the median query for a seat's owner among 11 million cart changes takes 5 to 13 ms on busy cores, and took 1.1 to 2.4 with 0.5.0. The slowest took up to 650 ms. It was as slow before the packing.
Since `ReadTimeout`, each segment's search wakes another thread twice, and reads its index three times. Searching many segments per handoff is the next thing to try.

## The disk

Five replicas wrote 350 MB/s at 600,000/s, and 257 MB/s in the seconds without a checkpoint. The shares below are from that, from each thread's I/O counters on one replica at 150,000/s,
and from the block requests of one of five overloaded replicas. They are scaled to the peak's 620 syncs per second, and add up to about 5% more than the total.

| Per replica | Bytes per command | Requests/s | The least |
|---|---|---|---|
| Batches in the log, each once | 54 | 620 writes, 620 flushes | About 20, without keys and repeated fields |
| The log's sector frames, and padding to 4 KiB | 2, 2 | | |
| Inodes and bitmaps of new log segments | 5 | 775 | 0 once segments are reused, after the first retry window |
| Feed and index | 30, **now 25** | Under 100 | 10 of them are the request ID |
| Checkpoints | 31 | About 140 | |

Only the feed's 5 bytes were removed. Filling new segments with zeros would save a third of the requests in a cluster's first minute, but write the log twice, and the
[throttled hosts](throughput.md#the-disk) limit bytes. Packing batches would change the log's format, and put work before every vote.

## Wrong guesses

- **"The fixes after 0.5.0 made the feed 14 to 69% more expensive."** [That comparison](unwritten-changes-are-evicted.md) ran at a load average near 80. At the same time, 0.5.0 took 587, 459 and 474 ns on `platform`, and
  the fixed code 602, 451 and 473; on seats, 257, 278 and 349 against 268, 285 and 362. The 3 to 4% on seats are in the sequencer, and match the share of `CompleteTimes` in its profile.
- **"A 404 in `bin/bench-feed carts` is a fault of the packing."** The benchmark asked for a time before its events existed, and failed on the earlier commit too.
