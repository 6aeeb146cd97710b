# Layout of the deduplication table

## Problem

A 60 s retry window holds 24,000,000 results at 400,000 commands/s, and 240,000,000 at 4,000,000/s. The table needs at
most 36 bytes per entry, no long pause, and snapshots that do not write an entry twice. Clients choose the request IDs,
so their times can be all equal or spread over the window.

## Options

These were compared by calculation; only the last was built.

| Option | Bytes per entry | Drawback |
|---|---|---|
| One hash table with inline entries | 35 or more | Every page changes between snapshots; expiry is per entry. |
| One arena in execution order, an index per time bucket | 25 + 11 | One ID that is 10 s ahead retains its whole chunk. |
| An arena and an index per time bucket | 20 + 11 | One partly filled chunk per bucket. |

A bucket covers 256 ms, so its number supplies 5 bytes of each ID. The index uses extendible hashing, because a bucket
can hold the whole table, and doubling one array would then stop execution. A growing index takes its size from the
four preceding buckets, which gives a load of 0.72 at a steady rate. A snapshot seals the open chunks: copying them on
the next write would cost up to 35 MB at once when IDs are spread.

## Measurements

Method and noise are in [applier-speed.md](applier-speed.md). One run each, except the first row. Capture includes the
seats; its code runs too rarely to be compiled.

| Arguments | ns per command | Slowest batch, ms | Table, MB | Mean capture, ms | Restore, s |
|---|---|---|---|---|---|
| `400000 80 RECENT` | 232, 208 | 0.7, 0.6 | 757 | 0.9, 0.9 | 1.0, 0.8 |
| `400000 80 COUNTER` | 179 | 0.6 | 757 | 0.9 | 1.1 |
| `400000 80 SPREAD` | 393 | 2.3 | 496 | 1.1 | 0.5 |
| `400000 60 ONE_MILLISECOND` | 326 | 6.0 | 725 | 0.5 | 3.0 |
| `4000000 62 RECENT` (14 GB heap) | 202 | 1.8 | 7,329 | 1.4 | 14.5 |
| `400000 80 RECENT`, 1 MiB chunks | 173 | 0.4 | 763 | 0.7 | 0.9 |

That is 31.5 bytes per entry at 400,000/s and 30.5 at 4,000,000/s.

ZGC allocates objects up to 256 KiB in 2 MiB pages, and larger ones in medium pages. Chunks of 128 KiB and of 1 MiB
both ran in a 2 GB heap, and their difference in time is within the noise. The smaller size stays, because it leaves
less unused at the end of each bucket.

The first version restored one entry at a time, and took 4.6 s with all IDs in one millisecond. Prefetching the slots of
a chunk cut that to 3.0 s, and a restore of 8,000,000 recent IDs from 0.75 to 1.07 s down to 0.49 to 0.55 s.

## Indexing on demand

Only retries read old buckets. Two ways to use that:

| Option | Gain at 400,000/s | Verdict |
|---|---|---|
| Drop a bucket's index after a few seconds | 11 of 31 bytes per entry | Not built. One batch of old IDs would stop every replica for about 0.7 s, at any time. |
| Index a *restored* bucket at its first lookup | The index part of the restore times above, and 270 MB | On main. The same work as before, at most once, on one replica. |
