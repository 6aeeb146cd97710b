# A restart at the peak

**Problem.** With 500 million seats, an idle replica needed 22 to 41 s to restart. One that was down for 10 s at 600,000 commands/s restored its state for 30 s,
then needed a peer's checkpoint, and [did not serve within 60 s](where-the-time-goes.md#faults-and-an-even-spread). The target is 30 s.

## Where the time went

On a virtual machine with 8 vCPUs, after a power loss at the peak, from the CPU time of each thread per second:

| Phase | Seconds | Limited by |
|---|---|---|
| The JVM's start | 2 | One thread |
| Verifying the checkpoint, reading the log and rebuilding the request table | 4 | The disk, half of the time |
| Restoring the records | 13 | All cores |
| Deriving the seats and the owners' indexes | 9 | All cores: cache misses |
| The unsold carts | 1 | One thread |
| The backlog | 40 s of commands | The executor's rate, less the load |

## The peers had truncated too much

They kept 256 MiB of executed instances, which is 8 s of that load. The downtime and the start alone take 16 s. So the replica needed the changed records and the whole request table of 1.6 GB,
restored a second time, and then had a backlog of over a minute.

| Option | Verdict |
|---|---|
| Always keep 1 GiB | 0.75 GiB more RSS on every replica, for good |
| Answer pulls from the log's files, which hold a retry window | No memory, but an index of the log, and reads on the protocol's path. Not built |
| **Keep up to 1 GiB and 30 s, only while a peer lacks the oldest** | Chosen. The usual limit returns as soon as that peer has caught up, or needs a checkpoint anyway (`LaggardRetentionTest`) |

## The restore

One replica with 50,000 events was killed after 72 s at 600,000 commands/s, with a checkpoint of 2.2 GB. It then restarted on 4 cores of a busy machine.

| Change | Restore, s | Its own gain in a profile |
|---|---|---|
| Before | 14.8 | |
| Indexes from partitions | 11.6, 11.7 | From 0.84 to 0.48 of the time of the unchanged first phase, on a checkpoint without the peak |
| One lookup per cart, and a prefetch of its free cell | 10.3, 9.3 | The carts' records take 22% less |

**Partitions.** Each of 16 threads used to pick its carts from all cells, and then missed the cache on the cart, the event, its bitmaps and the owner's bucket. Now the cells are read in order,
and 8 bytes per item and per owner are sorted into 512 partitions that fit the cache. Only a cart that is not the first of its bucket is read again. Eight rounds bound the partitions to about 3 bytes per cart.

**The heap's margin.** It follows the allocation rate of 6 s, and a restore allocates 1 GB/s for longer than that. The heap never shrinks, so a restart left up to 3 GiB more RSS. Allocation now counts only while the replica serves.

With 65 s of downtime instead of five minutes, on 12 cores, `long-outage` then had a largest RSS of 2,863 MiB. The whole scenario had taken 4,251 MiB before this change and the limit of that margin to half of the live data.

## On separate machines

An idle restore took 13.6 to 18.5 s in twelve starts, against 14.7 to 24.5 s in fifteen before. The start and the files add about 5 s, so an idle restart is within the 30 s.

With all of these changes, Frankfurt was killed for 10 s at 600,000 commands/s, once. The RSS was 15.0 to 15.2 GiB before that.

| Seconds after the start | Before | After |
|---|---|---|
| Files read | Not recorded | 4.5 |
| State restored | 30 | 27 |
| A peer's checkpoint | Needed | Not needed |
| Serving | Not within 60; 164 in another run, when the peak ended | 67 |

The other four executed only about 400,000 commands/s for 30 s of that time, which shortened the backlog. **The target of 30 s is missed.**

### What stands in the way

- **The executor's headroom.** The backlog is the checkpoint's age, the downtime, the start and the restore: over 40 s of commands. Even after a restore at its limit of 6 s, serving within 30 s would need 2.6 times the load's rate, by arithmetic.
- **The restore shares its cores** with the live log, the pulls and the compiler. Half of the time for the carts' records is now in prefetches.
- **The heap grew faster than it was populated** for 4 s of that restore, in which the pool got 1.5 cores instead of 4. The size that is prepared ahead omits the request table and the backlog. Not changed, since only those machines could show the gain.
- **A peak multiplies the records.** A short-lived cart is written up to three times, and postponed images keep those deltas. Skipping the records that a later image covers would need each table to know the age of each partition.
- **Applying a peer's deltas to the running state** would need no headroom. But the request table would have to follow, which takes 36 s at the rate of a transfer, and every derived index would need an incremental restore.

## Captures

At the peak on separate machines, captures took 7.8% of the executors' samples, and the events' status records were 31% of that. Each slice drained every table, so the busy events were written again
for as long as the carts took. A slice now stops at the first table that has more, and the events are prefetched.

## For 0.6.0: a target of 60 s

In [the fourth table](where-the-time-goes.md#the-fourth-table), the restore took 51 s on a busy host, beside a transport thread that waited 1.2 cores for a vCPU. The pulls fell behind the peers' 30 s, and the replica needed a checkpoint.
A replica serves after `S + (age + downtime + S) / (r − 1)`, where S is the start with the restore, and r the executor's rate divided by the load. At r = 2, each second of S thus counts twice.

One replica with 100,000 events was killed after about a minute at 600,000 commands/s, and restarted from copies of those files on 8 cores of a shared Xeon. The builds alternated, and each row includes those above it.

| Change | Restore, s | The process's CPU time until then, s | The collector's, s |
|---|---|---|---|
| Before | 9.6, 8.9, 8.1, 8.1 | 83, 82, 74, 75 | 5.7, 5.0, 5.0 |
| A partition's changes are skipped up to its image; the restore has its own threads | 8.0, 17.4, 7.2, 7.2 | 77, 88, 67, 67 | 5.0, 4.2, 4.0 |
| Segments are sized before their image; fewer prefetches; one read buffer per thread | 6.2, 6.7, 6.5, 6.0 | 56, 61, 60, 56 | 2.7, 3.4, 2.9 |
| The heap is prepared for the log's size too | 6.2, 7.8, 6.3, 5.7 | 55, 68, 57, 54 | 1.8, 1.6, 1.5 |

The second run of each row met other load, and has no figure for the collector. The last change raises the RSS by 0.5 GiB, to 0.2 above the first row.
Profiles divide the third row: the rehashes were 5% of the restore's threads, prefetching events that were already cached 4%, and prefetching new cells 3%.

**Skipping needs no new format.** The manifest has each image's partitions, and the order of a restore already put an image before the first delta that it needs. Earlier deltas are what pruning drops once the image is the oldest (`RecordParts`).

**What gained nothing.** The scan of the cells took either 2 or 9% of the restore in `loadCart`, by run. I guessed cache misses, and then false sharing; neither a prefetch nor a cart per scan changed it. It is unexplained.

**The files.** Verifying the checkpoint and reading the log take 3.5 s, which is the disk's 1.4 GB/s. Verifying only in the restore would save half, but a replica with a damaged disk would then vote, against a promise.
Restoring during the verification would save up to 3 s at full size, and would have to be undone after damage. Neither is built.

### What a restart costs the others

On one machine with 32 cores, `platform-kill-one` had its worst seconds, with a p99 of 800 ms, while the restarting process ran 31 threads for a restore of 75 MB and ten optimizing compilers.
Each surviving replica then waited 6 cores for a processor, and its executor's queue and execution were the slow phases. On separate machines the others waited for the late announcements instead.

| Change | Gain | Cost |
|---|---|---|
| The restore has one thread per 25 MB, at a low priority (`RestoreThreads`) | Not measured alone; see below | On saturated cores, 7.5 to 11 s instead of 3.1 to 3.5 |
| With 16 or more cores, a restart lowers the optimizing compilers at once | The same | A later end of the catch-up on saturated cores |
| A replica with 5 s of backlog [stamps ahead](timestamp-lead.md) | In virtual time, its stalls of 300 ms raise the others' slowest answer to at most 270 ms, instead of 325 and 355 (`StallTest`) | If the backlog ends abruptly, its first commands take up to 600 ms longer |

Eight cores of a shared machine could barely judge the first two. Five replicas saturated them during any restart: the p99 was 692 ms before, 987 with the first change, and 1,031 with both, in one run each.
With three replicas at 150,000/s and the thread counts of 32 cores, four of six runs had 0.7 to 9 cores of steal or a build beside them, and a p99 of 856 to 2,793 ms with any code.
The two quiet ones had 389 ms before and 369 with both changes. Their worst seconds after the restart had 516 and 453 ms, and only the first served again within the remaining 18 s.

The optimizing compiler takes 12 s of CPU time in a restart, of which 5 are for the catalog, and about 2 for code that only the start uses. Excluding that code was not tried.

[At full size](where-the-time-goes.md#the-fifth-table), a replica then served 73 s after its start on quiet hosts, and only after the load in three other runs. **The 60 s are missed.**
