# Five replicas of 500 million seats

Each run had five replicas with `-Xmx20g` and the load on one otherwise idle machine with 32 cores and 128 GiB, and ran once. A run takes 11 minutes.

## The first rebuild

`bench --scenario rebuild --events 250000 --duration 300s`, on commit 6b7f6e2f with the next change. Sao Paulo is wiped at 10 s and killed at 30 s, Virginia is killed at 45 s, and the peak lasts from 80 to 200 s.

| Measure | Result |
|---|---|
| Loading 100,000,000 carts | 223 s |
| Checkpoint | 5.3 GB, half of it deltas |
| Executor thread at 100,000 commands/s | 40% busy |
| Executed in the peak of 600,000/s | 295,000 to 349,000/s, with the executor 89 to 94% busy; the rest was refused |
| Largest RSS | 13.3 GiB at first, 16.7 GiB after the peak |
| Disk bytes per command, without the feed | 103 to 136 at 100,000/s, and 87 to 102 in the peak |
| Virginia | Served after 32 s: 2.6 s to read its files, 16 s to restore, 11 s to execute the backlog |
| Sao Paulo | Received 5.0 GB, voted 212 s after the wipe, and served after 332 s, when the load had ended |
| Check | Incomplete, without a violation: it had replayed 42,000,000 commands when all histories had a gap |

**Sao Paulo restored three times.** Its first checkpoint was minutes old when the last chunk arrived. The restore took 25 s, and the backlog then ran in one step of the executor,
which reported no progress until its end. So the instance store stayed full, new instances were ignored, and the gap needed the next checkpoint.
Now the executor reports progress every 50,000 commands, and a round of over 20 s is followed by another instead of an installation.
At 100,000 commands/s, a second of changes takes about 0.15 s to fetch, but 0.4 s to execute.

## The start

A log of one retry window was read twice, one segment at a time, at 140 MB/s on two cores. That would have been 35 s at the peak rate. It is now read once, with up to eight segments
ahead, while other threads rebuild the request table and verify the checkpoint.

The checkpoint is still read twice. Verifying it only during the restore would save at most the 2.6 s above, but the replica votes by then. It could only exit on damage, where it now rejoins unaided.

## Captures on a busy executor

A capture took a third of the time that the commands took. Above a utilization of 75%, that overloads the executor for the whole capture. A young capture now takes one short slice per step, which
is about the idle time, and its share grows over 10 s. This follows from arithmetic; it was not measured alone.

## Not built

**An agreed capacity of the request table.** A fixed default either refuses to start on the small heaps that work today, or halves what a large heap admits. The catalog's memory beyond its reserve also
counts towards the negotiated limit. Moving old buckets to disk would need no limit at all, but a flood of old request IDs would then stall the executor.

**A laggard without a reserve.** It could drop the instances that more than f peers have truncated, and abstain from them as after a snapshot. But the executor's graph holds the proposals of each coordinator whose
prefix has no gap, so the laggard would also have to give up its state, durably. It [now does so](discarded-backlog.md), to free the reserve.
