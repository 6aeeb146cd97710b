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
