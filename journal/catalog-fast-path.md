# The catalog's fast path and its hand-offs

## Problem

With [lanes](catalog-lanes.md), the executor took 1.45 µs per platform command in a cluster and 0.65 alone, and the scenario `platform` executed 537,000 of 600,000 commands/s.

## Where the time went

- **A fifth to a third of the gap is the hardware thread.** The same single-threaded `CatalogBenchmark` took 870 ns per command on an Intel Xeon in a quiet minute, and 1,240 ns while other cores were busy.
  The replicas' lower inlining limits changed nothing beyond the noise.
- **The instructions are spread thinly.** 98,000 samples fell on 8,900 addresses, and no function had over 6%. A third was prefetching.
- **Three helpers cost more than they did.** The lanes outside the first took 560 ns per command on the executor's thread, and 900 on helpers that woke for each window.

## Changes

- `SimpleCartExecutor` takes the successful commands on carts with one item. Its guards precede every change, so all failures and their order stay in `CartExecutor`.
  `SimpleCommandReader` decodes such commands without objects. Removing any one guard fails a test.
- `ThreadLaneRunner` wakes only as many helpers as end with the first lane. Each wakes the next, and spins for 100 µs before it parks.
- The index of held carts has a bucket per 4 seats instead of 16. Expired holds stay for a minute, so a third of the buckets were occupied, and at full size most.
- A prefetch loop with 30 to 100 instructions per cache miss has only a few of them in the reorder buffer, which is halved while the core's other thread runs. Positions are now computed
  in one loop and loaded in the next, and the busiest event's references skip all levels of the other events.
- The lanes no longer set their change marks under a lock. The next window's cleanup does, and up to 32,768 released carts wait for it: in a backlog, their removal took 5 of the executor's 76%.

| Change | Before | After |
|---|---|---|
| Fast path and buckets: ns per command on one thread, both at once | 1,096, 1,267 | 1,085, 1,002, under a profiler |
| Decoding without objects: ns per command in the codecs | 485, 481 | 398, 390 |
| Shorter prefetch loops and deferred marks: ns per command on one thread, both at once | 887, 862, 791, 795 | 849, 789, 760, 714 |

Five replicas and the bench on 32 vCPUs of an AMD EPYC, at 600,000 commands/s, one run of 20 to 35 s each. Threads are in cores per replica, with their wait for a core in parentheses.

| Version | Executed per second | Each second's p99, ms | Executor | Lanes |
|---|---|---|---|---|
| Before; the host withheld 0.7 cores | 516,000 | 239 to 2,968 | 0.67 (0.12) | 0.58 (0.55) |
| **All changes** | 600,000 | 221 to 237 after 2 s | 0.74 (under 0.03) | 0.55 (0.16) |
| Without spinning | 600,000 | 222 to 252 | 0.79 | 0.49 (0.25) |
| Without helpers for lanes | 587,000 | 229 to 667 | 0.94 | |

## Wrong guesses

- I expected 1.45 times the speed from the fast path, and measured 1.15. It saves the instructions between the tables, and the probes of the tables remain.
- I expected the collector's load barriers to dominate an even spread, since each young cycle makes every reference take the slow path once. Six cycles a second on 40,000 events added only 7%.
- A nice value of 10 for the collector, the feed's writer and the snapshots, set during a run, was followed at once by a p99 of 0.5 to 1 s.
