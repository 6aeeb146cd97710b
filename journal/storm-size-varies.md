# The recovery storm often had fewer than 50,000 commands

**Found by** a developer (a model): runs of `bench --scenario recovery-storm-unbatched` recovered 45,910 and 49,717 commands.

| Cause | Evidence | Fix |
|---|---|---|
| The optimizing compiler took the cores, because the burst and the crash make new code hot in six processes at once | By `/proc/PID/task/TID/schedstat`, it had over half of all CPU time. The coordinator's protocol thread waited for a core 75% of the time | After a full warm-up, the compiler's threads get the nice value 10 (`ThreadPriority`) |
| A cut spares packets in flight, so the votes of the first 50 ms arrived | Over 3,000 of the 54,700 commands committed before the kill | The cut is at 50 instead of 150 ms. In `recovery-storm-acknowledged` it lasts from 100 to 610 ms instead of 180 to 630 ms |
| Clients hedged before the open instances were overdue, which made the storm slower | One survivor proposed 25,000 duplicates, and 2,264 commands were refused | A retry waits up to 600 ms while a peer has 2,000 open instances (`StormDetector`) |

The loads, the times of the kills and the requirements are unchanged. The early commits had also counted towards `executed_without_retry`, although
they needed no recovery.

**Cost.** On saturated cores, code that becomes hot after the warm-up is optimized later. The first compiler tier keeps its priority, and so does the second
if real load or a shortage has ended the warm-up. All compiler threads now exist from the start. With a tiny batch limit under load, a retry can take 600 ms longer.

**Tests.** `ThreadPriorityTest` and `QueuedRetryTest.hedgesWaitForOpenInstancesThatAreNotOverdueYet`.

Every run in order, with heaps of 2 GiB on a machine whose other cores were saturated. Of 20 cores, 8 were shared.

| Scenario | Code | Cores | Recovered commands | Decided after the kill, s | Slowest answer, s |
|---|---|---|---|---|---|
| Unbatched | Before | 12; 20 | 41,387; 25,171 | 3.5; 2.1 | 5.05; 4.0 |
| Unbatched | The cut and the wait; the second with a profiler | 20; 20; 12 | 51,664; 19,936; 14,021 | 1.5 in the last | 4.5; 3.1; 3.3 |
| Acknowledged, cut from 80 to 630 ms | The same | 20 | 46,202 | | 4.2 |
| Unbatched | Also both compiler tiers at nice 12, by JVM options | 12 | 54,407 | 2.08 | 3.7 |
| Unbatched | All fixes, with other processes on its cores | 12 | 46,928 | 2.7 | 4.5 |
| Acknowledged, cut from 80 to 630 ms | The same | 12 | 57,005 | 1.89 | 4.0 |

With all fixes, every run on an idle AMD EPYC with 32 cores passed:

| Scenario | Recovered commands | Decided after the kill, s | Slowest answer, s |
|---|---|---|---|
| Unbatched | 54,152; 54,622; 54,638 | 1.50; 1.52; 1.50 | 2.8; 2.9; 2.9 |
| Acknowledged | 56,217; 56,720 | 1.56; 1.44 | 3.2; 3.3 |

There, 8 s of the reference load had no refusal. Its worst second's p99 was 254 ms before and 300 ms after, in one run each.

**Still open.** Survivors that are short of CPU time [miss the 5 s](retry-waits-exceed-bound.md). In `RecoveryStormTest.answersWithinFiveSecondsWithInsufficientCpu`,
a tenth of the storm takes 4.5 s to execute after its recovery. It may have committed on the fast path, so none of it can be refused. The coordinator
is cut off before a peer has executed anything, so it cannot tell slow peers from fast ones. Only a limit below 50,000 open commands would pass.

That test still cuts at 150 ms. A cut at 50 ms does not change its results: 5,464 instead of 5,080 recovered commands and 2.5 s with enough CPU time, and 8.0 s without.
