# Heartbeats from the start of a freeze release a retry

**Found by** an independent tester (a model), once, on processes. Two of four replicas were frozen repeatedly with their clocks, and a hold whose request ID
was 8 s old started 0.53 s before its submission.

**Cause.** Such a request [waited](slow-clock-shortens-holds.md#a-replica-that-resumes-from-a-freeze) until a majority was heard over 100 ms after its arrival. That
is the time at which a heartbeat is handled, and says nothing about when it was sent. Heartbeats from the start of the freeze show no standstill, so they
released the request if they were delayed or handled late. In a script with a freeze of 8 s, the hold started 7.9 s early. The tester's run left no trace
that would confirm this cause, and six more freezes of processes with delayed heartbeats showed no early hold.

**Fix.** The request waits until a majority has echoed a heartbeat that was created after its arrival. Those wall clocks were read after the submission, and one
of them is correct. A peer counts only if cluster time plus the lag has reached its wall clock, since a frozen peer and an older sample can outvote it.

Three changes to admission keep that longer wait from lowering the throughput:

| Change | Why |
|---|---|
| While commands are shed, they wait for the echo before they take tokens | Most IDs have then aged in the clients' queues, and the rate limit acted a round trip late. |
| The short queues hold the wait for the echo plus 125 ms, if that exceeds 250 ms | A queue that is shorter than the wait limits the rate. |
| An ID is compared with the time of its arrival, and a wait for the echo does not prolong the shedding | Otherwise the commands behind a waiting one would age and wait too, without end. |

**Cost.** Late retries and clients with a wrong clock wait for a round trip to a majority and up to two heartbeat intervals: 120 to 240 ms in the idle reference
regions, instead of 100 to 160 ms. They are refused while no round trip is below 1.2 s. In an overload, the queue of new commands is up to about 250 ms longer.

The share of the capacity that is used at four times the capacity, in simulation:

| Version | Executor, with a crash | Disk, with a pause | Link, with a pause (seeds 1 to 4) |
|---|---|---|---|
| Before | | | 83%, 81%, 80%, 81% |
| Failed: only the echo | 78% | 74% | An answer took 8.6 s |
| Failed: a queue of the wait plus 50 ms | 87% | 90% | 75% |
| Failed: plus 250 ms | 84% | 92% | 79%, 81%, 82%, 78%; an answer took 5.1 s |
| The fix | 84% | 91% | 82%, 77%, 76%, 84% |

`OverloadSimulationTest` requires 80% of seed 1. With a saturated link, that is within the spread between seeds, before the fix and after it.

**Tests.** `ResumedReplicaTest.delayedHeartbeatsFromFreezeReleaseNoRetry`, `ClusterClockTest.echoVerifiesNothingWhileOlderSampleOutvotesItsClock`
and `AdmissionTest.requestsWithOldIdsDelayNoCurrentRequestAfterOverload`.

**A regression.** Another independent tester (a model) found that two requests per second with IDs over 1.5 s old kept a replica shedding after an overload. Current
commands then took 0.44 s instead of 0.23 s. Retries that await only the echo no longer prolong the shedding
(`AdmissionTest.retriesThatAwaitOnlyTheClockDelayNoCurrentRequestAfterOverload`).
