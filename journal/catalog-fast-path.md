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

## Preparing ahead

A batch is known 100 to 200 ms before it can execute, but each step of the executor began by decoding its first batch, and then waited for a helper to prepare the others.
A busy executor now announces each proposal, and `BatchPreparer` has a helper decode it and prepare all its commands. If that has not ended in time, or a command turns out to be a retry, the batch takes the old path.

A scratch program fed the applier 600,000 commands/s in real time on four cores of the Xeon, and switched between both versions every second. The times are from a batch's release to its result, without captures.

| Beside it | Version | p50, p90, p99 in ms | Cores |
|---|---|---|---|
| Nothing | Late | 0.69, 1.01, 1.34 | 0.89 |
| | Ahead | 0.58, 0.90, 1.22 | 0.85 |
| Six processes with bursts of up to 6 ms; two runs | Late | 1.8, 3.7, 11.0; 2.0, 4.1, 22.2 | 1.47, 1.49 |
| | **Ahead** | 1.5, 2.9, 5.9; 1.5, 2.8, 4.6 | 1.40, 1.38 |

So with cores of its own, the executor is far from its limit. It is the wait for a thread that has lost its core that makes the tail, and preparing ahead removes the longest such step.

With 650,000 commands/s beside the same processes, none of these was better in both of two runs: no spinning, spinning for 1 ms in the executor, one helper for all lanes, and no helper for the table.

## A slower host

The second 32-vCPU machine ran the single-threaded benchmark in 1,100 to 1,600 ns, and its host withheld up to 3 cores. Three runs of "Record the catalog's shorter prefetch loops", with and without preparing ahead, executed only 336,000 to 426,000 commands/s.
The executor ran for 0.71 cores and waited 0.11 for one, while 7 vCPUs idled; it was blocked or throttled for the rest. Refused releases made a third of the execution take the slow path. That was before [admission discounted the executor's stalls](executor-stalls.md).

## At full size

With 250,000 events on five machines of 8 vCPUs, the fast path and the shorter loops executed 593,000 commands/s, and 583,000 with an even spread instead of 474,000; one run each. Their profile showed three more costs:

| Cost | Share of the executor | Change |
|---|---|---|
| Among 100 million carts, a tenth of all IDs have the 30-bit hash of another, whose cell no prefetch covered | 3% | From 33 million carts on, all matches are prefetched |
| The filters of owners and the busy event's tree, which I had taken to stay in the cache | 4% | Prefetched again |
| Released carts waited for a window only within 50 ms of the previous watermark, and a backlog has one per 51 ms | up to 5% | They wait if a window has run since |

The shares are from the profile; the gains were not measured alone.

## The first seconds after a step

Even on the faster machine, the first two seconds at the peak had a p99 of 252 to 273 ms. `-Xlog:deoptimization=debug` showed why: the warm-up sent no channel, import, cancellation or repetition, and the first of each
discarded the compiled decoders or executor, which the compiler then rebuilt at a low priority. The warm-up now takes an event through every operation, and repeats some commands.
In the three seconds after the step, the catalog's code was deoptimized 2 times instead of 20, in one run each of one replica. Those four cores were saturated, so they did not show the latency.

## The scenarios

A third machine with 32 vCPUs ran "Update the figures of CPU time and packet loss", which has all of the above, once per row. Both checks were clean. **Both scenarios miss their targets.**

| Run | Executed per second | Refused | Latency, ms | Target |
|---|---|---|---|---|
| `platform` before these changes, first 16 s | 490,000 | | Each second's p99: 377 to 3,002 | |
| `platform` | 588,000 | 1.9% | p50 220, p99 850; the first 5 s 237; the best second 220 | p99 220, no refusal |
| `platform-kill-one` | 580,000 | 3.3% | Slowest answer: 562 at the kill, and 1,783 after the restart | 500 |

The seconds in which 500 events opened and the stadium was cancelled had a p99 of about 460 and 360 ms, like their neighbours, so their own cost is not shown.

## What stands in the way

- **The shared disk.** In the slowest 1% of `platform`, the two syncs took 93 and 132 ms, against 29 and 39 ms in the executor's queue and execution; admission then added 602 ms. Five logs, five feeds, the checkpoints and,
  from about 33 s, the checker's backlog write to one [throttled disk](throughput.md#the-disk). The last 9 s were the worst. The disk's throughput was not recorded.
- **No slack below 220 ms.** A typical command spent 196 ms in the quorum, 6 in syncs, 4 on dependencies and 6 in the executor. The bench's sending threads also waited 0.5 to 0.7 cores for a vCPU.
- **The executor takes 1.2 µs per command there,** against an aim of 0.7. On a Zen 4 of its own the same code takes 0.51, and 0.08 for captures. Lane 0 has 61% of the commands and 0.49 µs, of which 0.19 is prefetching.
  The rest of the gap goes with busy sibling threads and withheld cores; these machines have no counters to separate the two.
- **A restart shares the survivors' cores.** The new process took 3.7 to 7 cores to compile, restore and catch up, and the survivors' executors then waited 0.2 cores for a vCPU. The kill alone blocks execution for about 300 ms.
- **The collector** took 0.22 to 0.31 cores per replica, and 0.10 in the first table above. "Limit the heap's allocation margin to half of the live data" lies between the two; I did not isolate it.
- **With an even spread,** a fifth of the executor's samples follow the five levels of references from an event to its seats. One array per event would remove three. Not built.

## Wrong guesses

- I expected 1.45 times the speed from the fast path, and measured 1.15. It saves the instructions between the tables, and the probes of the tables remain.
- I expected the collector's load barriers to dominate an even spread, since each young cycle makes every reference take the slow path once. Six cycles a second on 40,000 events added only 7%.
- I blamed cache lines that move between the core complexes of an EPYC, and prefetched with stores. Switching every 100 windows on a Zen 4, lane 0 took 491 ns per command of the window beside helpers, 490 alone,
  and 487 to 502 with the stores. The code is in "Experiment: time the lanes with prefetches that write". On a second machine, whose host withheld a third of a core, the lanes took as long and the executor twice as long.
- A nice value of 10 for the collector, the feed's writer and the snapshots, set during a run, was followed at once by a p99 of 0.5 to 1 s. The checker began to write its backlog to the disk at the same time, so that shows nothing.
- Using the helpers from 32% instead of 70% of the executor's time, switched every 4 s at 330,000 commands/s on three replicas, gave a median p99 of 244 instead of 250 ms, on 12 noisy cores. That is too little evidence to change it.
