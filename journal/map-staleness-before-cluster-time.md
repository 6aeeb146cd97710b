# A starting replica reported an old seat map as fresh

**Found by** an independent tester (a model). A replica restarted with its wall clock 300 s or 1 h behind, and reached no peer. Its map
showed a sold seat as free, with a staleness of 0 to 64 ms, in two of two runs.

**Cause.** Until a majority has been sampled, cluster time is the own wall clock, and the staleness was measured from it.

**Fix.** A replica serves no map before it votes, which needs a synchronized clock. The warm-up does not delay the map.

**Cost.** A replica that restarts while it is cut off has no map until it reaches a quorum.

**Left as it is.** The feed still serves its retained commands then, since it may be the last copy. Its `staleness_ms` is
from the replica's own time. The Java client also leaves a replica whose cursor does not advance.

**Test.** `SeatMapServiceTest.servesNoMapUnlessTheReplicaIsKnownNotToRejoin`.
