# One slow clock shortens holds

**Found by** an independent tester (a model). Two replicas were down, and a third started with a clock that was 9 s slow. A hold of 10 s was
acknowledged, the clock was corrected, and another owner took the seat after 3 s.

**Cause.** A hold lasts from its timestamp. Provisional time is only a lower bound, and a request ID may lead its timestamp by 10 s. So the
hold began in the past, and the step forward took the difference from it. A replica that had been frozen with its clocks also stamped
its first commands in the past, before it had heard a peer.

**Fix.** The time in the request ID is further evidence. If it leads the timestamp by more than one round trip and 100 ms, the command waits
for new clock samples. It is refused with `NO_QUORUM` if these leave a step forward of that size possible. A retry executes once the time is
confirmed or has reached the ID.

**Cost.**

| Situation | Cost |
|---|---|
| Three are up, and one slow clock holds cluster time back | Commands from correct clocks are refused from that margin on, instead of from 10 s. Reads work. |
| A client's clock is ahead by more than the margin | Each command waits for a round trip to all peers in contact, and up to 600 ms more after a crash. |
| The same, while no majority of all wall clocks confirms cluster time, as with one fast clock among three | Its commands are refused until cluster time is within the margin of their IDs. |
| Always | The coordinator reads the request IDs of each batch once more. This was not measured. |

**Test.** `SlowClockTest.noCommandExecutesWithTimestampBeforeItsSubmission`; all six cases failed before.

The first cost fails the simulator's progress check, in seeds 4,000,598, 4,003,211 and 4,003,963 of 4,000. The fix stays, since a refusal is better than
a shortened hold. `threeReplicasExecuteCommandsBesideOneSlowClock` is expected to fail.

**Rejected.** Refusing everything while time is provisional stops three replicas with one fast clock. Counting a hold from its request ID
changes the results of old logs. Without the wait for samples, the three cases with a freeze failed. With new samples of only a majority,
`replicaFrozenAmongFiveUsesNoPastTimestamp` failed: those of two peers that had crashed during the freeze still confirmed the time.

**A regression.** Another independent tester (a model) stepped all clocks by 240 ms over short round trips, and 549 of 550 holds were refused. A difference
below 250 ms counted as a possible step, although an established time only slews across it (`smallStepOfAllClocksRefusesNothingOverShortRoundTrips`).

**What remains.** That tester also showed two gaps on real processes, each with a test that is expected to fail. The protection starts at the time in the
request ID, so a retry of the refusal passes once the slow time has reached it (`oldRequestIdGetsNoTimestampBeforeItsSubmission`). And replicas that start
beside a frozen one take its time, and step forward when a partition heals (`replicasThatStartBesideFrozenOneUseNoPastTimestamp`). By the code, a time that stays behind a majority of the clocks serves, and the restart of all replicas that repairs it shortens the holds of that period by up to 10 s.
