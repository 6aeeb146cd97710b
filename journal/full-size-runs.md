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

## The second rebuild

The same scenario for 270 s, with the catalog's first parallel lanes, and with the table served from memory. The check was clean and complete.

| Measure | Result |
|---|---|
| Start of the cluster, and loading | 269 s |
| Executed in the peak | 360,000 to 430,000/s, with the executor 80 to 83% busy |
| RSS at 100,000/s; in the peak | 12.7 GiB; 15.1 and 15.6 GiB on two replicas, and 17.2 GiB on the source of the transfer |
| Heap after a major collection | 11.6 GB; 13.6 GB. One ran every 3 to 4 s in the peak and took 0.9 s; both collectors took 0.4 cores |
| Disk bytes per command, without the feed's growth | 105 to 168 at 100,000/s, and 81 to 123 in the peak |
| Virginia | 2.2 s until it read its files, 3.1 s to read them, 22.7 s to restore. The peak then began, and it served 86 s after its start; `bench` counted 145 s |
| Sao Paulo | Received 4.9 GB, at 31 MB/s and in the peak at 16 MB/s. Restored once, in 14.4 s. Voted 253 s after its first start, and served after 273 s |

The run showed two faults, and one on separate machines showed a third.

**Both ends of the transfer held 1.7 GB of instances for nothing.** The first round took minutes, so it was never going to be installed. The laggard now
[discards](discarded-backlog.md) its instances once a round has fetched records for 20 s. Its heartbeats show that to the source, which releases its own. Rounds must now
shrink by a third in bytes instead of in time, since a laggard that has discarded cannot change its mind.

**Virginia had no quorum for 3.5 s while it caught up.** Its executor's queue exceeded the share of all queues, so it dropped every message until the next step began. A quorum that
needs such a replica waits as long. The instance store holds those proposals anyway, so that queue now counts only while the store is full (`SlowLaggardTest`).

**The warm-up ran during the restore** when all replicas restarted at once. A quorum's long delay counts as an overload, which is a serving state. One replica on 4 cores restored 20,000,000 carts
in 32.3 s beside the warm-up, and in 8.5 s without it; one run each. A restoring replica is now `CATCHING_UP`. On separate machines with 8 cores, the
restore of the full size then took 17 to 24 s instead of 31 to 59 s, but on other hosts and with a later catalog.

## What keeps a restart above 30 s

A restart takes about 5 s to start and read, the restore, and the backlog. The backlog has the checkpoint's age, the downtime and those two phases, and shrinks by the executor's rate less the load.

| Load, for an executor of 550,000/s | Restore on busy cores | Backlog of 43 s | Sum |
|---|---|---|---|
| 100,000/s | 23 s | 10 s | 38 s |
| 400,000/s | 23 s | 115 s | 143 s |

The table is computed; Virginia caught up at 500,000 to 560,000/s. So at the peak no faster restore helps: 30 s would need an executor of over three times the load, or a way to apply a peer's deltas to the running state.

The restore takes 1.5 µs of CPU per cart. In a profile, decoding and inserting the carts was 38%, the seat bitmaps 24%, the index by owner 18%, the limit counts 8% and the verification 4%.
Each step waits for cache misses, five to seven per cart in all, which at 100 ns with overlap gives a limit of 0.6 µs. Not built:

| Option | Estimated gain | Why not |
|---|---|---|
| Skip the records of a delta that a later image has | 15% of the restore | Each table would need to know the age of each partition |
| Renew twice as many bytes of images | 17%, and a quarter of a transfer | A fifth more disk bytes, and more time of the executor |
| Restore while the log is read | 3 s | Damage that is found later would have to undo the restore |

## Images in a peak

On separate machines at 600,000 commands/s, captures took 15% of the executor, and throughput dipped every 10 s. By that profile, about two thirds were images.

| Option | Verdict |
|---|---|
| Three times the interval | Most carts are written once and deleted once at any interval, so I counted a gain of 15%, for 20 s more of backlog in a restart. Not built |
| A slower growth of the capture's share | The work stays the same, and a saturated executor has no idle time for it. Not built |
| **Postpone the images while the executor is saturated** | Chosen. Until the deltas have twice the images' size, which I estimate at three minutes of the peak. A restore after that reads half as much again |

## Smaller runs

One run each. The first three rows had five replicas on 12 cores. The others had three replicas and 10,000 events on overloaded cores, so only their sizes count.

| Run | Result |
|---|---|
| 2,500 events at 100,000/s | 114 disk bytes per command in the first 76 s, and 108 with `--even`. At 250,000 events, that period had 124; `--even` did not run there |
| `import` of 25,000 events and 10,000,000 carts | 31.6 s: 4.8 s to check the file, 4 s for the events, and 20 s at 430,000 to 540,000 carts/s |
| Three times at 400,000/s and `-Xmx4g`: a pause of 13 s, and 2 s later a partition that leaves that replica in the only quorum | Before the change to the executor's queue, 270,392 refusals and a slowest answer of 2.2 s. After it, none and 2.0 s. Neither reproduced the 6.7 s of `soak` |
| Down for 10 minutes at 2,000/s | Fetched 36 MB of a checkpoint of about 260 MB |
| 19 flipped bits in `snapshot-data` of a killed replica, at 30,000/s | It rejoined unaided, and fetched 115 MB of about 260 MB, with the table and 20 s of changes. The check was clean |
| `backup --base` 34 s after a full one, at 30,000/s | Downloaded 97 of 317 MB, and restored to its own 4,141,197 sold items. The next one, after the load, restored to those of another replica's full backup |

### A rebuild against a replica that stays down

Five replicas and the load shared 12 cores, with 25,000 events at 150,000/s, once each. Sao Paulo received at most 200 Mbit/s. Both checks were clean.

| | Rebuilt, 160 s | Down, 100 s |
|---|---|---|
| Median of each second's p99, from 10 to 100 s, during the transfer | 315 ms | 312 ms |
| The other regions' p99 of the whole run | 970 ms | 691 ms |
| Refused | 165,835 | 610 |

The transfer thus costs the others 1%. The whole run misses the 10%, and says little: all refusals came in the 12 s after the restore, when the replicas alone took 8.8 of the shared cores, and the baseline's slowest seconds were its first.
The laggard discarded its backlog in the first round, and its source held at most 376 MiB of instances in the samples. This has not run at full size. With three replicas it cannot
work, since the source is then one of the two peers that must have truncated.

## Earlier formats

For each of the three releases, three replicas executed 510,637 commands and were killed. Release 0.5.0 then started three times on each directory, and was killed as soon as a manifest changed:
after each snapshot manifest, and after the first of the log. After the fourth start, the backups of all three replicas had the 92,000 sold seats and owners of the old release's backup, and none had fetched a snapshot.
`MigrationTest` and `GoldenFilesTest` interrupt the two earlier storage formats at every disk operation.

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

Both mechanisms are therefore still in use, and `OversizedTableTest` and `LaggardReserveTest` pass. A search for methods without a caller found none in the code for checkpoints, transfers and heap budgets.

## A rebuild through a peak, against its baseline

`rebuild` and `rebuild-baseline` ran once each with `--events 100000 --duration 140s`, on an idle machine with 32 cores. Both checks were clean.

| | Rebuilt | Down |
|---|---|---|
| Median of each second's p99, ms: 12 to 45 s; 45 to 80 s, with Virginia down or starting; the peak | 313; 460; 682 | 312; 460; 941 |
| The other regions' p99 of the whole run, ms | 1,143 | 1,425 |
| Executed per second in the peak; refused | 584,000; 168,033 | 568,000; 1,193,473 |
| Virginia's restore, and its first `SERVING` after its start | 5.6 s, 18 s | 5.3 s, 16 s |

**The rebuild stays within the 10%.** That it was faster is noise: three or four replicas barely hold the peak, and the baseline's host withheld more. Both scenarios fail their requirement of no refusal.
`rebuild` also fails the 30 s for Virginia. `bench` counts until a replica is ready for good, and got 71 s; Virginia's log has no later change of state, and that is not traced.

Sao Paulo gained 30 MB/s before the peak, and **5 to 10 MB/s in it**, presumably since the live log takes most of 400 Mbit/s. It received 3.4 GB, and served 182 s after its first start, about 50 s after the load had ended.
So this shortened run does not show a rebuild that ends under load, and `bench` counted none.
