# Late heartbeats block a restarted replica

**Found by** a developer (a model), with simulator seed 5000911. All replicas restarted with lower monotonic times, while heartbeats of their previous
processes kept arriving for 5 s. They stayed `STARTING` for that long.

**Cause.** Heartbeats were ordered by the sender's monotonic time, so each late one made those of the new process look overtaken. The peers
echoed the old ones, and the new process got no clock sample.

**Fix.** `FailureDetector` orders them by the sender's log position first, which every start raises.

**Cost.** None; each envelope already has that position. A `ClockReport` is still ordered by monotonic time alone. It is sent only during slow syncs.

**Test.** `ClockTest.lateHeartbeatsDoNotDisplaceThoseOfProcessWithLowerMonotonicTime`.
