# A resumed replica steps back to its own earlier time

**Found by** a developer (a model), with simulator seed 6009315. After a suspend of 1.7 s that its monotonic clock did not count, a replica took
its peers' time, and returned to its earlier one 30 ms later.

**Cause.** Heartbeats that were queued during the suspend passed as fresh samples, and counted for 600 ms.

**Fix.** Each sample bounds the peer's monotonic clock. A heartbeat that is over 100 ms beyond that bound shows that the own clock may have stood still.
The replica then discards its samples, and counts only echoes of what it sends afterwards. `ClusterTimeChecker` had allowed the step for 600 ms, and no longer does.

**Cost.** A jump of a peer's monotonic clock looks the same, and delays proposals by a round trip.

**Tests.** `ResumedReplicaTest.lateHeartbeatsFromBeforeSuspensionMoveNoTimeBack` and `ClusterTimeCheckerTest.rejectsResumedReplicaThatStepsBack`.
