# Late answers just after a start

Traced by a tester (a model) on 0.5.0, where answers took up to 11 s on 8 cores.

- **The warm-up ran beside real load.** It recognized load by executed commands, and a starved replica executes few. It now also ends within 20 ms once a replica with clients is overloaded or lags by 750 ms.
  A low priority for its threads was no option: pools that they start first are shared with the real replica, and the compiler and the collector would still compete.
- **A reader's event loops had the nice value 10,** so beside other busy threads they waited 7 to 12 s for a core. They now have the normal priority, and `ReadThrottle` alone protects the follower.
  By [the earlier runs](reader-age.md), that costs a saturated reader a quarter to a third of its reads per second.
- **An HTTP retry after a 504 was refused for 5 s,** since only a stream can say that a command may have executed. A single request whose ID is older than the request deadline now counts as such a retry.
  It then waits in the queue of retries, which the executor answers from stored results. In a lasting overload, a caller that repeats a refused ID for 2.5 s gets that priority too.

**The 750 ms came too late.** The tester's script, five voters and two readers on 8 cores, still failed. In a trace, the lag passed 750 ms 3 s after the load began, and the warm-up ended 7 to 10 s later.
The compilers took 2 to 3 of the cores throughout. It now ends from a lag of 400 ms. These are all runs, in order, while the machine's other cores were saturated:

| Warm-up | Attempts over 4.5 s | Commands over 5 s |
|---|---|---|
| Until a lag of 750 ms | 2,429; 2,969 | 46; 5 |
| None | 3,153 | 156 |
| Until 400 ms | 0 | 0 |

The run without a warm-up failed too, so one passing run does not show that the cause is gone. **Cost:** on routes with a usual lag over 400 ms, the first client ends the warm-up.

Tests: `WarmupDiskTest`, `HttpApiTest`. The priority has only its check on processes.
