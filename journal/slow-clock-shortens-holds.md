# One slow clock shortens holds

**Found by** an independent tester (a model). Two replicas were down, and a third started with a clock that was 9 s slow. A hold of 10 s was
acknowledged, the clock was corrected, and another owner took the seat after 3 s.

**Cause.** A hold lasted from its timestamp. Provisional time is only a lower bound, and a request ID may lead its timestamp by 10 s. So the
hold began in the past, and the step forward took the difference from it. A replica that had been frozen with its clocks also stamped
its first commands in the past, before it had heard a peer.

**Fix.** Each batch carries the lag that the replicas' wall clocks leave possible. A hold lasts from its timestamp plus that lag, or from the time in its request ID if that
is later. Expiry is still judged by timestamps alone, so a fast clock ends nobody's hold. The rule would change the results of old logs, so their batches carry a flag that turns it off.

**Cost.** A client whose clock is fast holds its seats for up to 10 s longer. One fast clock among three lengthens all holds by its error, unless that exceeds the
retry window plus 10 s. That cannot be avoided, since two slow clocks give the same readings (`AmbiguousClocksTest.oneFastClockAmongThreeEqualsTwoSlowClocks`). Envelopes have version 2, with two more bytes per batch. A feed consumer must take the expiry from the result.

**Tests.** `SlowClockTest`, `ClockFaultTest.holdAndExtensionLastFromRequestTimeWhileClusterTimeIsBehind`, and for old logs
`SeatInventoryTest.holdLastsFromLaterRequestTimeUnlessEarlierReleaseLoggedIt` and `EnvelopeCodecTest`.

## The fixes that failed

Commit e778db7 withheld a command whose ID led its timestamp, and refused it while time might still step forward.

| Failure | Found by |
|---|---|
| Three replicas with one slow clock refused every correct client. | The simulator, in 5 of 10,000 seeds |
| After a step of all clocks by 240 ms, 549 of 550 holds were refused. | An independent tester (a model) |
| Replicas that started beside a frozen one took its time as final, and shortened holds when a partition healed. | The same tester |

Commit 7c3f6c6 used only the request ID, and dropped the test of an old ID as no bug. Another independent tester (a model) objected, and showed a retried hold of 20 s
that ended after 11 s. The next version dropped the whole lag if any clock was too far ahead; now it ignores only that clock.

## Rejected

| Option | Why not |
|---|---|
| A flag in the hold's payload | A retry after the upgrade would have another fingerprint, and get `REQUEST_ID_CONFLICT`. |
| The time in the ID as the command's timestamp | A fast client would find others' holds expired. |
| No upper limit on the lag | One clock among three that is an hour fast would add an hour to each hold. |

## A replica that resumes from a freeze

**Found by** an independent tester (a model), on processes: with two of four frozen for 1.5 s, a retried hold of 12 s ended after 10.7 s.

**Cause.** A replica that was frozen with its clocks knows no lag until its next samples, and an old request ID shows none. Its samples
still seem recent, and [queued heartbeats](resumed-replica-steps-back.md) pass as new ones.

**Fix.** Once a heartbeat has shown a standstill, all commands wait for new samples. A submission with an ID that is over 250 ms from cluster time, in either
direction, waits for that evidence. At first it waited until a majority had been heard over 100 ms after its arrival; now it [needs an echo](delayed-heartbeats-shorten-holds.md).

**Cost.** Late retries and clients with a wrong clock wait for that, less their wait for admission. Hedges can queue behind such a retry; new
commands pass it. A command that hears no majority is refused within 1.9 s. The protocol thread decodes each submission once more.

| Failed fix | Result in simulation |
|---|---|
| Waiting for samples that echo a heartbeat sent after the arrival | At four times the capacity, 482 unknown outcomes, or 76% to 79% utilization. An answer took over 5 s on long routes. |
| Letting retries wait after their admission | 64% of a saturated link was used, and 75% if they did not count against the proposal window |

**Tests.** `ResumedReplicaTest` and `SlowClockTest.replicaThatResumesFromFreezeStartsNoRetryBeforeItsSubmission`. On processes, with one of three frozen for 8 s
and a retry whose ID was 5 s old, the hold started 5.0 s before its submission, and now starts after it.

Two tests in `SlowClockTest` had compared the start with the request ID, which is its lower bound by construction. They now send old IDs and compare
with the submission; five of their ten cases failed before this fix.

## A retry that precedes every heartbeat

The first attempt was made within 250 ms of the start of the freeze, and its retry reaches the replica before any heartbeat does. The TTL then counts from the
first attempt, as if that attempt had been delayed in the network. That is within the [corrected promise](hold-promise.md).

No fix exists that leaves the latency of ordinary commands unchanged. Let R2 be the frozen replica, and R0 and R1 the other live ones.

1. A retry repeats the bytes of the first attempt, so R2 has the same inputs as for a new request without a freeze. It sends the same proposal
   (`retryWithCurrentIdAfterFreezeEqualsFirstAttemptWithoutFreeze`).
2. A leased proposal is its own Accept. Without a freeze, R3 and R4 can accept it, learn the commit, execute it and crash, while all their messages are lost.
3. R0, R1 and R2 cannot rule that out, even once they know of the freeze: it may have begun just after the proposal was sent. They must commit it with the result that R3 computed, which depends on no voter's clock.

| Rejected by reasoning | Why |
|---|---|
| A round trip before every proposal | It doubles the latency of every command. |
| Only the coordinator learns a commit first, so that late voters can veto it | Each other replica learns every commit a message delay later, and with lookahead all commands wait for that. |
| The voters' clocks as a lower bound of the start | Two quorums would give two results. Agreeing on one is a second round trip. |
| Withholding the answer if the votes show a freeze | The hold has executed, and the next retry returns its result. |
| Verifying every batch with `may_have_executed` | It adds a round trip to each failover, and HTTP, unary calls and retries after a refusal have no mark. The Java client's own retries need none, since its TTL counts from the application's call. |
| Verifying every command while only three or four replicas are in contact | It adds a round trip whenever a replica is down, and misses crashes during the freeze. |

A client can detect the case, since the result has the expiry, and can extend the hold.

Skipping the wait over round trips above 300 ms kept one more schedule of a four-hop chain within 5 s, but left every such retry exposed, also on slow disks.
That exception was removed, and the schedule is among the [expected failures](long-routes.md#still-open).
