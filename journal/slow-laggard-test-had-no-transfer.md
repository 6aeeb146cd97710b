# SlowLaggardTest failed on an idle machine

A tester (a model) ran `.ci/run` on a fresh clone of 0.5.0. In 3 of 3 runs, the laggard installed a snapshot over a link that the test takes for too slow. Other machines passed.

The first guess was a load below its nominal 2 MB/s, which would leave the link's 2.4 MB/s to the transfer. Pauses of 17 to 34 ms between commands did not make it fail. The received bytes showed the cause:

| State of the laggard at its start | Snapshot bytes received until it served |
|---|---|
| The same 26 MB as its peers | 1.0, 1.1 and 8.0 MB |
| None | 26.4 and 26.5 MB |

Since checkpoints became chunks, a transfer omits those that the laggard has. All three replicas shared one constant state, so the transfer was tiny, and only the starvation of the bulk lane delayed it.
Installing such a snapshot is correct, so the test was wrong. The laggard now starts without the state, and the test asserts that all of it was transferred. Limits, timing and load are unchanged.

The failure itself did not repeat on the busy machine of these runs.
