# One slow clock shortens holds

**Found by** an independent tester (a model). Two replicas were down, and a third started with a clock that was 9 s slow. A hold of 10 s was
acknowledged, the clock was corrected, and another owner took the seat after 3 s.

**Cause.** A hold lasted from its timestamp. Provisional time is only a lower bound, and a request ID may lead its timestamp by 10 s. So the
hold began in the past, and the step forward took the difference from it. A replica that had been frozen with its clocks also stamped
its first commands in the past, before it had heard a peer.

**Fix.** A hold lasts from the later of its timestamp and the time in its request ID. Expiry is still judged by timestamps alone, so a client
with a fast clock ends nobody's hold. The rule would change the results of old logs, so their batches carry a flag that turns it off.

**Cost.** A client whose clock is fast holds its seats for up to 10 s longer. Envelopes have version 2, with one more byte per batch.
A feed consumer must take the expiry from the result.

**Tests.** `SlowClockTest`, `ClockFaultTest.holdAndExtensionLastFromRequestTimeWhileClusterTimeIsBehind`, and for old logs
`SeatInventoryTest.holdLastsFromLaterRequestTimeUnlessEarlierReleaseLoggedIt` and `EnvelopeCodecTest`.

## The fix that failed

Commit e778db7 withheld a command whose ID led its timestamp, and refused it while time might still step forward.

| Failure | Found by |
|---|---|
| Three replicas with one slow clock refused every correct client. | The simulator, in 5 of 10,000 seeds |
| After a step of all clocks by 240 ms, 549 of 550 holds were refused. | An independent tester (a model) |
| Replicas that started beside a frozen one took its time as final, and shortened holds when a partition healed. | The same tester |

## Rejected

| Option | Why not |
|---|---|
| A flag in the hold's payload | A retry after the upgrade would have another fingerprint, and get `REQUEST_ID_CONFLICT`. |
| The time in the ID as the command's timestamp | A fast client would find others' holds expired. |
| Lengthening every hold by the largest step that the wall clocks allow | One clock among three that is an hour fast would add an hour to each hold. |

## The limit

The TTL counts from the first attempt, not from a retry, as it also does when a retry gets the first result. A client whose own clock is slow has
no protection for that much: the replicas [cannot tell](correct-clocks-and-nothing-executes.md#where-the-cluster-cannot-serve-unaided) that their time is behind,
and its ID agrees with them. Its hold still ends no earlier than the reported expiry.
