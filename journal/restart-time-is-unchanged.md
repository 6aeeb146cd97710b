# A restart seemed slower, but waited for cores

**Lead of** a developer (a model). In three benchmark runs on a shared machine, restarted replicas voted after 9 and 13 s with [long logs in the background](start-waits-for-long-log.md), and after 6 s before that change.

**Method.** One of three replicas was killed and started, while a second was killed or paused, so that the next command needed its vote. The builds alternated. Other jobs kept the load average at 70 to 250 on 32 cores,
so the CPU time of the process is given too. Each cell has the seconds of every run.

| Log | Build | Until the vote | CPU time |
|---|---|---|---|
| Short, numbered seats | 0.5.0 | 6.9, 10.8, 10.6 | 9.8, 10.7, 10.7 |
| | Before | 9.3, 8.3, 17.2 | 9.8, 9.8, 13.1 |
| | After | 9.4, 16.4, 9.0 | 10.4, 8.8, 9.6 |
| 95 MiB, beyond the heap's limit | 0.5.0 | 9.5, 14.9, 9.6 | 13.2, 14.3, 13.8 |
| | Before | 10.3, 20.5, 16.8 | 14.2, 13.8, 13.8 |
| | After | 7.8, 7.2, 9.0 | 10.1, 9.7, 10.4 |
| 1,000 events at 10,000 commands/s, one directory | 0.5.0 | 14.9, 10.2, 10.6, 9.9 | 13.7, 14.1, 13.1, 12.8 |
| | Before | 14.1, 11.0, 8.3, 8.7 | 11.5, 11.6, 10.8, 11.2 |
| | After | 20.9, 12.6, 10.6, 8.8 | 12.6, 12.1, 11.0, 11.8 |

**Result.** No such regression showed. One build varies by a factor of two, and the vote came at most 1 s after the ports opened. In the last case, the starting thread ran for 2.2 to 3.0 s with every build,
and waited 3.3 to 11.6 s for a core. These runs cannot rule out a difference of a few percent with events. The original benchmark was not repeated, and none ran on an idle machine.
