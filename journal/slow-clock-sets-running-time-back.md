# A slow clock sets a running time back to the stored time

**Found by** the simulator, with seed 45028941: a replica of seven stepped back by 1.85 s. Five replicas show it more plainly. Two keep running without a quorum for
1.5 s or more, and a third starts with a slow clock. All three continue from the stored time, and so lose the whole outage. Beyond 10 s, no request from a correct clock executes.

**Cause.** Among a bare majority, the earliest clock wins unless it is known to be wrong. That needed an error of over 62 s before the stored time, because all clocks may have been
[ahead and corrected during a downtime](minority-of-clocks-sets-cluster-time.md). That margin protects against taking a time from a fast *wall clock*. It was also applied to the test of an
*established* time, which only continues what the cluster had.

**Fix.** For that test, a wall clock is wrong from 600 ms before the time that a majority of the wall clocks had already shown. One wrong replica among three leaves at most one that is ahead, so the
earlier of the other two wins. No message or format changes; a replica of 0.5.0 still follows its slow clock.

**Cost.** A running replica whose clocks have both jumped is now followed if two others start with clocks that were ahead at their stop and have been corrected. That needs an earlier wrong majority, which is outside the fault model.

| Rejected | Why |
|---|---|
| Widen the checker's bound | The step is avoidable. |
| Never step an established time back | Two replicas whose clocks have jumped would expire holds early (`ClockEvidenceTest.runningMinorityWithBothClocksAheadSetsNoTime`). |
| Drop the margin everywhere | A start of three would follow one fast wall clock (`fastMinorityAddsNothingToLeadOfStoredTime`). |

**What cannot be fixed.** If the outage was longer than the clock's error, the slow clock is after the stored time. The readings are then those after a jump of the other two, so time steps back by the
error until a majority of the clocks proves more (`AmbiguousClocksTest.slowClockAtStartEqualsJumpOfTwoRunningReplicas`). No hold expires early.

**Tests.** `SlowClockTest.startWithClockBeforeStoredTimeSetsNoRunningTimeBack`; all six cases failed before. The seed passes. One case of `quorumServesAfterStepBackToStoredTime` had required the step back,
and now has a smaller clock error, at which it remains.

**Why it was found so late.** `ClusterTimeChecker` excuses a lag that a replica takes at a start beside a slow clock, by the same margin as the product. The seed failed only because
the replica started again and finished between two heartbeats.
