# A frozen replica sets cluster time back for good

**Found by** an independent tester (a model). Two replicas were down, and a third was frozen for 20 s with its clocks. The two correct ones
stepped back to its time. After its clock was corrected and all five ran, every request ID was still in the future.

**Cause.** The step back is needed: the readings are those after a jump of the other two replicas' clocks. But the earlier time was
established, so it followed five correct wall clocks by only 1 ms/s.

**Fix.** A replica remembers the established time that it stepped back from, and returns to it as far as the wall clocks prove. The others
follow, as between any two established times. A minority cannot prove a time, and wall clocks that are over 1.8 s beyond the remembered one
restore nothing.

**Cost.** The step forward would [shorten holds](slow-clock-shortens-holds.md), which is fixed with it.

**Test.** `SlowClockTest.timeReturnsOnceMajorityOfClocksConfirmsIt`; all six cases failed before.

**A regression,** found by the simulator. A replica also remembered the time of its own monotonic jump. A later step of a majority of the clocks "proved" part of it, and moved
cluster time 2.7 s ahead. The wall clocks must now be within 1.8 s on both sides (`stepOfAllClocksRestoresNoPartOfJumpedTimeWhileTimeIsBehind`).

**Rejected.** Keeping the two provisional is not enough: a starting replica takes the frozen one's established time. Making all three provisional
lets any two fast clocks among three end an established time.

**What remains.** The time is remembered in memory only. If both correct replicas restart before the clocks confirm it,
only the frozen machine has kept running, which is [ambiguous](correct-clocks-and-nothing-executes.md#where-the-cluster-cannot-serve-unaided).
Cluster time then stays 20 s behind five correct clocks, and `status` asks for a restart of all. `SlowClockTest.timeReturnsAfterBothCorrectReplicasHaveRestarted` is expected to fail.
Logging the remembered time would resolve this history, but needs a new log record, and was not tried.
