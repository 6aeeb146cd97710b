# A resumed replica steps back to its own earlier time

**Found by** a developer (a model), with simulator seed 6009315. After a suspend of 1.7 s that its monotonic clock did not count, a replica took
its peers' time, and returned to its earlier one 30 ms later.

**Cause,** inferred from the trace. Heartbeats that were queued during the suspend pass as fresh samples, and count for 600 ms.

**Fix.** Only in `ClusterTimeChecker`, which now allows that step for 600 ms after the replica's own suspension. The lag stays within the
suspension, as in the [open case of a frozen replica](slow-clock-shortens-holds.md#still-open).

**Test.** `ClusterTimeCheckerTest.allowsResumedReplicaToStepBackOnlyWhileItHoldsStaleSamples`.
