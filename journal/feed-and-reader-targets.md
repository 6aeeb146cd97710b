# The targets of the feed and the readers

Each row names the commit that was measured, or the one that recorded the figure. [The feed's journal](feed-columns-and-index.md), [a reader's speed](reader-throughput.md) and [its age](reader-age.md) have the methods.

| Target | Figure | Commit | Result |
|---|---|---|---|
| A consumer that is away for 10 minutes at 400,000 commands/s, through faults, gets every change once and in order | All 141,571,335, from three feeds | "Record the feed's cost, history queries and ten-minute absence" | Met |
| It catches up at 2,000,000 changes/s | Carts: 4.8 to 5.5 million in the first pass. Seats: 2.7 million, with one thread | "Encode the pages of a consumer that catches up on three threads" | Met |
| A change takes 40 bytes | Seats 30, carts 37 | "Record the feed's cost, history queries and ten-minute absence" | Met |
| The feed costs 2 ms of p99 | -1.4, 0.9, 0.8 and 1.6 ms, on seats | "Experiment: switches for the feed and for its sync interval" | Met |
| The feed costs 10% of CPU | 9.2% of the replicas' time, or 10.2% more than without it | The same | At the limit |
| A seat's history takes under 100 ms among 100 million changes | At most 62 ms among 97 million of carts, and 96 ms among 142 million of seats | "Record the feed's cost, history queries and ten-minute absence" | Met; not for a seat with over 150 scattered changes |
| 50,000 single reads per second and core, beside 600,000 commands/s | 64,800 over HTTP, and 36,900 over HTTPS, on a recorded feed. With 25,000 events and the throttle, 54,000 over HTTP | "Record a reader's speed at the peak, and its limit" | Met over HTTP; missed with TLS |
| Growth of 0.9 times linear, from 1 to 10 readers | 1.00, at 400,000 commands/s | "Record ten readers on separate machines, and readers under faults" | Met |
| 2,000,000 reads/s | Single reads: 1,231,000 without commands, with wrk on 3 of each reader's 8 cores. Pipelined by 8: 1,670,000 [beside 481,000 commands/s](whole-target.md), and 2,728,000 in the run of the previous row | "Record a run of the independent check with overlapping faults" | **Missed** |
| A p99 age under 1 s | At 481,000 commands/s: under 1 s on six readers, up to 1.4 s on three, and 23 s on one whose host withheld 3.9 cores. It was 0.5 to 8.7 s before the two fixes, on better hosts | The same | **Missed** |
| The commands' p99 rises by 2% | 1.6% between the means, but intervals of one kind differ by 8% | "Record the first run of the whole target" | Not shown |
| A killed, paused, wiped or cut-off reader harms nobody and recovers | `promise-check --faults all`: 99 faults of readers, and no violation | d9095845, in [the runs](promise-check-runs.md) | Met |
| No thread, sequencer or heap budget per subscriber | All streams share one sequencer and six threads | | Met |

The 10-minute absence was not repeated with the parallel encoding; `FeedDurabilityTest` and the consumer of [the whole target](whole-target.md) ran with it.

## What stands in the way

- **Single reads** take 21 to 30 µs each on those virtual machines, with TLS, 45% of it in the kernel. 200,000 per reader therefore need 4 to 6 cores, beside 1.3 for following and those of wrk, and the hosts withheld up to half of the 8.
- **The age** cannot be below the voter's, and the overloaded voters answered commands with a p99 of 1.5 s in that run. The throttle cannot help a reader whose host leaves it too little for following alone; such a reader refuses reads.
- **The 2%** needs machines without steal: intervals without reads differ by 7% among themselves.

## Runs of the feed

Among 11 million changes of carts, on two cores of a busy machine, the median query took 5 to 14 ms for a seat's owner and 8 to 18 ms for its history; the slowest of 1,000 took 50 to 250 ms. Each change of the seat adds up to 0.5 ms.

`bench --rate 400000 --warmup 6s --duration 16s`, four alternating runs on 32 cores (AMD EPYC), against [a build without the feed](feed-columns-and-index.md#the-feeds-share-of-p99-and-cpu):

| | Feed | None |
|---|---|---|
| p99, ms | 214.5, 212.5, 212.6, 212.5 | 215.9, 211.6, 211.8, 210.9 |
| Replicas' cores | 5.6, 5.0, 4.9, 5.1 | 5.2, 4.5, 4.7, 4.3 |

With `bin/bench-feed load --workload platform`, a consumer caught up at 4.8 to 5.5 million changes/s from a newly started replica of 0.5.0, on 4 cores that both share; in one process, 0.6.0 reads a quarter more slowly. A replica encodes for two consumers on several threads; others get about 2 million.

`bin/bench-feed away 400000 600` keeps a consumer away for 10 minutes, through a rolling restart, a power loss of all five replicas and the loss of two disks.
On 12 cores, the cluster executed 97% of the load, and the rest fell into the power loss:

| | |
|---|---|
| Successful changes | All 142 million arrived once and in order, also from the rebuilt replicas |
| Three consumers at once | 2.7 million changes/s each |
| Who had a seat | Median 3 ms, at most 50 ms |
| All changes of a seat | Median 62 ms, at most 96 ms |
