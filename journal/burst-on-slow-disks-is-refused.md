# A burst is partly refused while all disks are slow (open)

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

Before the first commands execute, a replica cannot tell the first case from the others. A timely refusal breaks no promise, so the step stays fixed.

**Cost.** The refusals above. The window also costs on healthy disks, in `bench --workload step --rate 400000 --duration 12s`. On 16 idle cores nothing was refused, and the
slowest answer took 0.6 and 1.1 s, against 0.4 s without it. On 10 cores of a contended host, 1.03 and 1.06 million commands executed, against 1.30 and 1.40 million.

**Also open.** The last row exceeds 5 s with the fixed step too, and takes 6.5 s at 200 ms per sync. A developer (a model) found that in the simulator. It has not been traced, or tried on processes.

**Tests.** `SlowDiskBurstTest`. The first and the last row are expected to fail, and the third guards against a larger step.
