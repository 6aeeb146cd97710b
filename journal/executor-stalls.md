# Admission and short stalls of the executors

## Problem

With 500 million seats, [14% of the peak was refused](whole-target.md#the-first-run) while every executor was only about 65% busy, and the whole tail waited in admission.

The rate limit followed the longest delay of the five replicas, and fell to 0 at 150 ms. That has two costs:

- All replicas paid for each stall of one. Five executors that each stall for 3% of the time lose 15%.
- A change of the rate shows only after a commit and a heartbeat, about 350 ms, while the gain corrects a delay in 100 ms. So the loop oscillated, and the executors idled in each trough.
  Once commands waited in admission, the cluster ran at about 80% of its capacity, and a load above that never drained the queue.

## Options

The simulator reproduced it with executors that stall for up to 200 ms, on average every 3 s, so that 97% of the capacity remains. Each cell has two seeds of 20 s (the commit "Experiment: vary the admission gain, and stall simulated executors").

| Variant | 93% of the capacity: refused; p50, p99 in ms | 120%: executed share of the capacity; slowest answer in s |
|---|---|---|
| Before | 11.4%; 667, 1,492 | 79 to 80%; 2.3 |
| For all stages, a gain that falls six times slower, to 0 at 400 ms | 2.6%; 575, 1,572 | 87 to 89%; 2.3 |
| The same, with a slower rise and a slower return of the headroom | 2.8%; 684, 1,499 | 82 to 83%; 2.3 |
| A target of 100 ms, ten times slower, to 0 at 500 ms | 0.3%; 327, 1,327 | 89 to 90%; 2.3 |
| An executor's delay counts half | 3.0%; 650, 1,538 | 84%; 2.1 |
| A third | 0.1%; 302, 1,151 | 87 to 89%; 2.5 |
| **A quarter** | None; 227, 592 | 89%; 3.4 |
| A sixth | None; 230, 574 | 89 to 92%; 2.2 |

A queue before a disk or a link delays votes and heartbeats, so those stages keep their [steep gain](admission-controller.md). A queue before an executor delays only that replica's answers.
The target for executors is thus 200 ms, and admission stops at 600 ms. A sixth would stop it at 900 ms, too close to the 1 s at which a replica refuses everything.

The experiment scaled the whole delay. On main only the rate limit uses the weighted delay, which heartbeats carry beside the real one. Hedging, outliers and the wait before a refusal use the real one.

| `OverloadSimulationTest`, one seed each | Before | After |
|---|---|---|
| 93% of the capacity with stalls: refused; p50, p99 | 10%; 650, 1,436 | None; 221, 483 |
| 4 times the capacity with a kill: executed share; p99, slowest | 84%; 1,250, 1,688 | 92%; 1,539, 1,806 |
| 20 times, with a kill | 83%; 1,303, 4,442 | 91%; 1,661, 4,457 |

Over 15 more seeds with a pause, a kill or stutter, the executed share rose from 81 to 87% to 88 to 94%, and the slowest answer from 4,787 to 4,825 ms.
**The cost** is up to 400 ms more at the p99 of a lasting overload.

## What failed

With the weight in every state, two tests missed the 5 s: a sudden overload with syncs of 300 ms took 6.9 s, and a recovery storm with too little CPU 6.7 s.
Both already use most of that time, so the real delay counts while a quorum's syncs are slow or a storm is being recovered.

**A collapse of all executors leaves a larger backlog.** `ShortStallTest` slowed them 20-fold for the steps that began within one second, and required 98% of the commands from the fourth second on.
Admission now stops about 200 ms later, so those steps ended later, and the test failed. Every remedy that passed it lost the gain:

| The real delay also counts | Executed after the collapse, at four phases of its start | Near the capacity: refused; p99 in ms |
|---|---|---|
| Always, as before | 100, 100, 100, 91% | 10%; 1,436 |
| **Never** | 65, 65, 16, 60% | None; 483 |
| That of a quorum, less 30 ms | 82, 83, 66, 61% | None; 483 |
| The own one | 100, 100, 100, 95% | 2.5%; 1,611 |
| The own one, less 100 ms | 89, 84, 79, 68% | None; 582 |
| The own one, for the gain but not the headroom | 100, 100, 100, 90% | 7.8%; 1,375 |

For its first 200 ms, a collapse looks like a stall. Stalls are frequent on virtual machines, so the larger backlog is accepted.
That test is about the return of the rate, but the length of its stall depended on the backlog and on the phase. It now stalls the executors for exactly the 3 s that it had assumed.
An independent review found that replacement less strict, since it cannot see the larger backlog. So the original case remains too, and is expected to fail.

### A growing delay

After a stall, each step is shorter than the one before. In a collapse it is longer. So a later attempt counted the own executor's real delay while the running step had taken twice as long as a previous one of at least 20 ms.

| | Executed after the collapse, at six phases | Its unknown outcomes | Refused at 59% load, with stalls of up to 1 s; two seeds |
|---|---|---|---|
| Without | 65, 65, 24, 14, 78, 80% | 514 to 2,542 | 1.1%, none |
| With | 95, 88, 59, 86, 89, 80% | 425 to 1,309 | 3.2%, 4.0% |

It passes at no phase, and refuses more under ordinary stalls, so it was dropped. The 200 ms of commands that are already proposed take 2 s at a twentieth of the capacity, and every further 100 ms of admission adds 1 s.
The simulator charges a whole step at the capacity of its start, so its slowdown of 1 s lasts for up to 6 s.

## Wrong guess

I expected the headroom's quick return to cause the overshoot. Slowing it lowered the executed share.
