# How the log writes, rolls over and truncates

## Problem

A command waits for three syncs, and the whole software path has about 10 ms at p99. Five replicas share one disk and write
12 MB/s each at 400,000 commands/s, or 120 MB/s each at 4,000,000/s.

All figures: a 32-core virtual machine, virtio disk with a write-back cache, ext4 without a journal, mounted with `discard`.
Compilers ran alongside (load average 3 to 9). Each figure is one run. The options were compared with a throwaway C program:
five threads, each one `pwrite` and `fdatasync` per millisecond, for 2 or 3 s. Times are in ms.

## Roofline

| Direct overwrite and `fdatasync` | Result |
| --- | --- |
| 4 KiB, one writer | p50 0.12, 7,500 syncs/s |
| 4 KiB, five writers | p50 0.28, 17,200 syncs/s in total |
| 4 MiB, one or five writers | 2.4 or 2.5 GB/s (appending, five writers: 1.8 GB/s) |
| 5 x 220 MB/s for 30 s, the log and snapshot rate at 4,000,000/s | p50 0.35, p99 0.88, max 6.0 |

## Options: p50 / p99 / p99.9

| Option | 5 x 12 MB/s | 5 x 120 MB/s |
| --- | --- | --- |
| Append, page cache | 0.48 / 0.94 / 1.50 | 0.97 / 3.15 / 8.76 |
| Append, `O_DIRECT` | 0.44 / 0.91 / 1.75 | 0.49 / 1.10 / 3.12 |
| `fallocate`, `O_DIRECT` | 0.40 / 0.76 / 1.25 | 0.50 / 1.05 / 1.60 |
| Sparse file of fixed size, `O_DIRECT` (**a new segment**) | 0.30 / 0.74 / 1.22 | 0.49 / 1.12 / 1.51 |
| Overwrite, page cache | 0.20 / 0.52 / 0.76 | 0.27 / 0.65 / 1.03 |
| Overwrite, `O_DIRECT` (**a reused segment**) | 0.17 / 0.46 / 0.78 | 0.21 / 0.50 / 0.80 |
| Overwrite, `O_DIRECT` and `O_DSYNC` | 0.15 / 0.48 / 1.05 | 0.21 / 0.55 / 0.90 |

Overwriting gains most; `O_DIRECT` gains mainly at the high rate, and `O_DSYNC` nothing. Filling new segments with zeros first would
gain about 0.2 ms until the first truncation, for twice the writes, so it was not built.

## Deletion

Five deletions, 200 ms apart, during 5 x 120 MB/s of direct overwrites:

| File size | Slowest `unlink` | Sync p99 / p99.9 / max |
| --- | --- | --- |
| 4 MiB | 1 | 0.68 / 1.37 / 2.4 |
| 64 MiB | 14 | 0.80 / 9.47 / 13.4 |
| 512 MiB | 79 | 6.82 / 36.85 / 46.3 |

A deletion stalls every writer of the disk, so a background thread would not have helped.

## Decision

Segments are reused, and a manifest that is overwritten in place lists them. Rollover and truncation each cost two 4 KiB synced
writes, with no rename, deletion or directory sync. Surplus files are freed 1 MiB per sync. The first version deleted them whole.

## The Java classes, with snapshots

`StorageBenchmark` measures from a record's due time; docs/storage.md has the current figures.

Wrong guess: its first version showed 42 to 55 ms stalls in all three runs at 12 MB/s (31.2 s into both runs that logged the time),
and up to 2.3 s at 120 MB/s. Write-back throttling on the host was the suspect, but the 30 s C run above had none. The benchmark
itself allocated gigabytes of snapshot parts under ZGC while measuring. With the parts allocated in advance and no collection during
the run, the maximum at 120 MB/s fell to 14 ms.

The three runs at 12 MB/s, still with that allocation, had p50 0.49 to 0.67, p99 1.30 to 3.59 and p99.9 2.45 to 30.06, and saves of
at most 1.8 s. They were not repeated, so allocation as the cause of their stalls is likely but unconfirmed.
