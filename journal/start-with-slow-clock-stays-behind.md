# A replica that starts with a slow clock stays behind

**Found by** a developer (a model), with simulator seed 7208147. A replica started with a slow clock, heard only two peers, and established
a time that was 1.76 s behind.

**Cause.** It takes a running time only up to the supported time. That is needed: the readings are those after a jump of the running replica's
clocks beside one fast clock (`AmbiguousClocksTest.slowClockAtStartEqualsJumpOfRunningReplicaBesideFastClock`). It caught up once it heard a
majority of correct clocks, but only while the running replica was still up. Otherwise the others took its time, and all slewed by 1 ms/s.

**Fix.** It remembers the running time, as [after a step back](frozen-replica-sets-cluster-time-back.md), and returns to it as far as the wall
clocks prove. `ClusterTimeChecker` allows the lag only at a start without a majority of correct clocks in contact, up to the slow
clock's error and 1.8 s.

**Cost.** None is known.

**Tests.** `SlowClockTest.replicaThatStartsWithSlowClockTakesRunningTimeOnceMajorityConfirmsIt` and
`ClusterTimeCheckerTest.excusesLagAtStartOnlyBesideSlowClockInBareMajority`.
