# The opening second on a cold JVM

## Problem

A sale opens at its peak rate, on replicas that have been idle since they started. In three 60 s runs at 400,000 commands/s
(5f8a0c3), the first three to six seconds had a p99 of 1.0 to 2.0 s, which made the p99 of the whole run 1.1 to 1.6 s. In a
profile of those seconds the compiler threads had over half of the samples.

## Options

All are single runs. The machine's load from other work differed, so the rows rank the options only roughly.

| Option | p99 of seconds 1, 2 and 3, ms | Load average |
|---|---|---|
| No warm-up | 998, 1,426, 1,390 | own machine, contended host |
| 5 s of synthetic load before joining (0291af9) | 1,072, 1,274, 1,034 | 44 |
| The same with G1, huge pages and a pre-touched heap | 899, 1,990, 2,951 | 87 |
| Until the compiler is idle, in the background; it failed on one replica | 574, 333, 215 | 74 |
| The same on all five (a67b760) | 436, 211, 210 | 25 |

The last is on main. The replica starts a disposable three-replica cluster in its own process and loads it through gRPC, so
the code that gets compiled is the real code. It took about 7.5 s with five replicas starting at once.

It runs in the background and stops when real load arrives, because a replica that restarts during a sale should vote at
once. `cluster` and `bench` wait for `seatlog_warming_up` to reach 0, as an operator should before a sale. The published
figures are therefore those of a freshly started process after its warm-up, not of interpreted code.

## What the first warm-up left

With lookahead on from the start, the first second at 400,000/s still had a p99 of 362 ms, and one at 2,500,000/s led to
seconds of refusals. `-Xlog:deoptimization` and per-thread system time showed two causes:

- Stopping the disposable cluster took branches that the compiler had never seen, and so discarded the compiled network
  path and the workers' loop. The warm-up now stops a first cluster after 2 s and warms up on a second. Its client also
  sends a large batch now and then, since those span several frames.
- The heap grew from 1.2 to 2 GiB in the first seconds, and the page faults fell on the executor and the protocol thread.
  The warm-up now grows it, and ZGC no longer returns idle memory.

Together they took the first second at 400,000/s to 211 to 243 ms (four runs on a busy host). They were not measured
apart. `-XX:PerMethodTrapLimit=0`, which disables speculation, was tried once; that run failed for another reason.

## The demo

At up to 10,000 commands/s the demo skips the warm-up, so five optimizing compilers ran during its 20 s. Its replicas now use only the first compiler then.
Runs at 7,200/s on 12 reserved cores of a busy virtual machine, all with a clean check:

| Optimizing compiler | Replicas' cores | p99, ms | Refused of 143,766 |
|---|---|---|---|
| Everywhere | 8.6, 9.0, 9.0 | 2,057, 2,824, 2,386 | 0, 8,398, 986 |
| **Only in the load's process** | 6.4, 6.1 | 1,057, 1,079 | 0, 0 |
| Nowhere | 7.6 | 576 | 0 |

The last needs the rate before that JVM starts, and is one run.

## Wrong guesses

- **A fixed time is enough.** What matters is compiler time, which a busy machine does not grant.
- **A port that was just free is free.** Five processes reserving 45 ports collided in the first run, hence the retries.

JDK 25's ahead-of-time cache stores profiles but no compiled code, so the compiler would still start at the opening. It was
not tried.
