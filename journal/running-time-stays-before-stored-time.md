# A running time stays before the stored time

**Found by** a developer (a model), who traced seed 45046346 on release 0.5.0, where a bare quorum of eight refused commands for 5 s. Most wall clocks were 30 minutes slow. One member had been
suspended, and stayed 1.6 s before the stored time and 2 s behind the others, which therefore never counted as synchronized.
With five replicas, a step of all clocks and one uncounted suspend of up to 1.9 s set the other two back by that much.

**Cause.** Between differing running times, a replica takes the one nearest to the median wall clock, but at least the one that a majority has reached. With slow wall clocks and a bare quorum,
that is the earliest. The stored time was a bound only for times more than 1.8 s before it.

**Fix.** The target is at least the stored time, which a majority has reached. **Cost:** none known.

**Test.** `SlowClockTest.resumedReplicaSetsNoTimeBackBeforeStoredTime`; all three cases failed before. The seed has another schedule today, so the change was also applied to the code of 0.5.0,
from the stored time of that quorum on. The seed then healed the same quorum at the same time, and passed.

**Why the checker missed it.** `ClusterTimeChecker` excuses the loss of a peer's suspension while any wall clock is slow. Only `PROGRESS` failed, and only because the difference exceeded 1.8 s.
