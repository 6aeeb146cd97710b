# How snapshots are laid out and paced

## Problem

Every 10 s a replica saves about 50 MB of seat pages, which nearly all change, and a 60 s window of deduplication chunks, of which
100 MB (400,000 commands/s) to 1 GB (4,000,000/s) are new. This must not delay log syncs on the same disk. The machine and the
C program are those of wal-sync-latency.md.

## Layout

| Option | Verdict |
| --- | --- |
| One new file per snapshot | Not built: writes the window six times, and deleting 512 MiB stalled all logs for 46 ms |
| One file per part | Not built: 1,000 creations and deletions per save, and every byte written is later discarded |
| One pack file per save | Not built: dead pages pin live chunks, so it needs compaction as well as large deletions |
| One data file with a block allocator | Chosen: each part is written once, and steady state frees nothing |

New parts take the lowest blocks that the previous snapshot does not use, in several extents if needed, so fragmentation wastes no
space. `SnapshotStoreTest` checks that a sliding window uses the old snapshot's size plus the new parts.

## Pacing

Five savers write 152 MiB each, at once, during a 2 s run of five logs at 120 MB/s. Times are in ms.

| Snapshot writes | Log sync p99 / p99.9 / max | Save time |
| --- | --- | --- |
| New file, page cache, one final sync | 1.56 / 98.83 / 147.7 | 270 |
| New file, page cache, sync per 1 MiB | 2.44 / 3.51 / 3.9 | 425 |
| New file, direct, sync per 256 KiB | 1.25 / 1.54 / 3.7 | 701 |
| Overwrite, direct, sync per 1 MiB | 2.52 / 3.34 / 4.7 | 308 |
| Overwrite, direct, sync per 256 KiB | 1.20 / 1.62 / 3.4 | 467 |
| Overwrite, direct, sync per 128 KiB | 0.93 / 1.20 / 1.7 | 643 |
| Overwrite, direct, sync per 64 KiB | 0.92 / 1.10 / 1.9 | 1,213 |
| Overwrite, direct, 128 KiB writes, one final sync | 1.18 / 1.49 / 1.9 | 342 |

128 KiB is the knee. A fixed 128 KiB step was wrong for large saves, though: in `StorageBenchmark` at 5 x 120 MB/s, 1,050 MiB took
up to 11.0 s, longer than the interval (log p99 4.74 ms after the first 20 s). The step is now 1/2,048 of the new bytes, between
128 KiB and 1 MiB.

With the scaled step, two runs on a busy machine had a slowest save of 8.6 and 6.9 s, and a log p99 of 159 and 7.3 ms after the
first 20 s. They were not alternated with the fixed step, so the step's share of that p99 is not known.

A replica that catches up has no clients, and waits for its save. It uses steps of 8 MiB; see catch-up.md.
