# A burst is partly refused while all disks are slow

**Found by** an independent tester (a model), as a regression of [`ExecutionWindow`](late-answers-in-overload.md). At 300 ms per sync, a step from idle to
200,000 commands/s had 2,748 and 40,134 of 600,000 commands refused. At 200 ms and 250,000/s, one run of three had 7,551. Without the window, none was.

**Cause.** The window admits a step of 40,000 commands until the first ones execute. With slow syncs that takes over 1 s, the longest wait for admission.

**Failed fix.** The step times (1 + sync delay / 100 ms) removes the refusals, but brings back answers over 5 s. Smaller factors keep the refusals.
In the simulator, at a hundredth of the real rates and 300 ms per sync:

| Step from idle | Fixed step | Sync delay / 400 ms | / 200 ms | / 100 ms |
|---|---|---|---|---|
| 2,500/s at a capacity of 8,000/s: refused in 20 s | 3,051 | 2,132 | 1,478 | 0 |
| 4,000/s at 1,000/s, seeds 1 to 4: slowest answer, s | 2.5 to 3.4 | | | 4.0 to 5.6 |
| 4,000/s at 700/s, seeds 1 to 3: slowest answer, s | 2.8 to 3.4 | | | 8.4 to 8.9 |
| 5,000/s at 400/s: slowest answer, s | 8.8 | | | 9.5, with 2,664 unknown outcomes |

Before the first commands execute, a replica cannot tell the first case from the others.

The window also costs on healthy disks, in `bench --workload step --rate 400000 --duration 12s`. On 16 idle cores nothing was refused, and the
slowest answer took 0.6 and 1.1 s, against 0.4 s without it. On 10 cores of a contended host, 1.03 and 1.06 million commands executed, against 1.30 and 1.40 million.

## The fix

A developer (a model) found the last row in the simulator. A trace of admission showed four causes.

| Cause | Change |
|---|---|
| A replica sees its peers' proposals only after their syncs, so each of the five admitted a whole step: 1,650 commands instead of 500 | Each peer is assumed to have proposed as much as this replica in that time |
| The delay was the maximum over the stages, so an executor's delay hid the sync latency. The deadlines then shrank to those of healthy disks | The sync latency is kept apart (`StageDelay.addStage`) |
| The window doubled once per commit, whatever the executor could take | It holds 1 s of the executor's work, measured on the first commands (`ExecutorRateMeter`). A command may wait up to 2 s for that, unless the executor has a delay |
| Clients hedge after 1.8 s, and a whole queue of hedges bypassed the window | They need room in it too |

All but the second apply only while every quorum has syncs over 100 ms. An executor's delay now counts a quarter there too, since commits arrive in groups of one sync. Cells have seeds 1 and 2.

| Code | 2,500/s at 8,000/s: refused | Slowest answer, s: 4,000/s at 1,000/s | At 700/s | 5,000/s at 400/s |
|---|---|---|---|---|
| Before | 0.8%, 6.1% | 3.0, 2.8 | 3.7, 3.1 | 9.5, 9.5 |
| The executor's second added to the old window | None | 9.5, 9.5 | 9.5, 9.5 | 9.5, 9.5 |
| In place of it (seed 1) | None | 8.9 | 6.8 | 5.8 |
| Also for hedges | None | 4.8, 4.7 | 6.1, 5.7 | 4.8, 4.9 |
| The rate averaged over 2 s of work instead of 0.2 s, which had overstated it by 80% | None | 4.1, 4.1 | 4.9, 4.4 | 4.8, 4.9 |
| **No longer wait beside an executor's delay** | None | 3.5, 3.5 | 4.0, 3.9 | 3.2, 3.2 |

In these overloads, the executors are now 60 to 69% busy, instead of 50 to 55%. Without the longer wait, 0.9% of the first column were refused.

A reviewer (a model) then saw 10% refusals in one run on processes, with a burst after 25 s of light load. The likely cause: 2 s of work then consisted of tiny steps, whose time is mostly fixed cost.
The average now covers 2 s of elapsed time instead (`ExecutorRateMeterTest`).

**Cost.** One more reading of the clock per step of the executor. With slow syncs, a retry can wait for the window. The table is simulated.

**Tests.** `SlowDiskBurstTest`, whose first and last case were expected to fail. The random runs have slow disks, but no limit on the executors.
