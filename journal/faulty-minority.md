# Late outcomes beside a faulty minority

## Seeds 675184 and 899128

The simulator found both. They later passed with no named fix. They still fail at 4f8cda9 and 8dab423, where the traces show one pattern,
just after a restart of all replicas:

| | 675184 | 899128 |
|---|---|---|
| The two other replicas | 60% loss, and 2,000 bytes/s into one | 60% loss |
| A faulty coordinator's prefix stands still at one healthy replica for | 2.5 s | 3 s |
| Its peers get the decision first, and truncate it with a retention of | 20 KB | 0 |
| It installs a snapshot, after the heal | 3.3 s | 4.0 s |

The first attempt thus ended unknown, and the retry waited for a faulty prefix again. In 675184 the command had executed at both healthy peers
after 2.2 s. The default retention of 256 MiB needs no snapshot here.

`FaultyMinorityTest` scripts the faults of each seed. That alone was no proof of a fix: at the old commits, the same faults passed 150 of 150 runs
each without the restart, and failed once in an unfinished search with it.

Two later changes each remove this failure:

- [Retention for pulls](#the-snapshot-was-not-needed) avoids the snapshot. `PullRetention` was added to both old commits, and enabled only from the
  heal on, so that the schedules stayed the same. Both seeds pass with it, and fail as before without it.
- [Joining](joining.md) answers the retry after a snapshot at once. `FaultyMinorityTest.retryAfterALateSnapshotNeedsNoFaultyPrefix` forces the
  snapshot by dropping pulls. With both changes disabled, its two schedules miss the 5 s.

## The snapshot was not needed

**Found by** a developer (a model): seed 3001319 failed at b286830 with the same pattern.

**Cause.** When a stalled prefix is decided, the watermark advances by seconds at once. A replica whose retention is full truncated all of that in
the same step, before a peer that had missed the decision could even hear of it.

**Fix.** What a peer in contact lacks outlasts the retention by 1 s, and longer on long routes (`PullRetention`). The instance store limit still applies.

**Cost.** Up to one more second of instances in memory while a peer lags.

**Tests.** `CompactionTest.peerThatMissesTheDecisionAtTheEndOfAStallPullsIt` fails without the fix. So do the two cases of
`FaultyMinorityTest.quorumNeedsNoSnapshotForTheDecisionsOfLossyReplicas` in which a replica's pulls are lost: it installs a snapshot.
That loss lasts until the peers' ordinary retention ends. With 70% loss, 0 of 60 schedules then fail, and 56 without the fix. With 60% loss, a reviewer found that 2 of 20 still install a snapshot, within 5 s. An earlier version lost the
pulls for a fixed 2.2 s, which could use up most of the extra second too, and failed in 9 of 60 schedules with the fix.
The other two cases failed before the fix, with one and two snapshots and 34 and 67 unknown commands, but a review found that they now pass
with `PullRetention` disabled. These tests show the removal of this step, not that no other schedule can miss the bound.

## One lost pull used up the retention

**Found by** a developer (a model): `FaultyMinorityTest.quorumNeedsNoSnapshotForTheDecisionsOfLossyReplicas` failed with 70% loss and lost pulls,
after unrelated changes had shifted its schedule.

**Cause.** A pull for a gap of over 1 s counted as large and got three timeouts, even for a few proposals. Between regions that is 0.76 to 1.04 s,
so `PullRetention` could end before a second source had answered. Here a pull was lost 0.2 s before the loss ended, and blocked the next for 0.76 s.
The next two went to the lossy replicas, whose failures were longest ago.

**Fix.** A pull gets one timeout if the coordinator's byte rate puts the gap at 8 KiB or less, and its source has delivered no more than that.

**Cost.** If a burst follows a low rate and its answer is late, it is requested from another peer after one timeout instead of three.

**Test.** `CatchUpTest.repeatsLostPullOfFewBytesAfterOneTimeout` fails without the fix. The simulator test is unchanged. Of 50 schedules each, 5 failed with
70% loss and 2 with 60% before the fix, and 1 and 0 with it. Without `PullRetention`, 10 of 10 still fail. The fix has not been shown on processes.

**Limit.** In the remaining schedule, both lossy replicas are asked before a healthy one, which takes longer than the retention. The replica installs a
snapshot, and its commands still execute within 5 s.

That breaks no promise, so it has no test that is expected to fail. The promises allow a snapshot for a replica that is behind its peers' retention, and the script
sets that retention to 0 instead of 256 MiB. In 200 schedules each at 14be403, 3 installed one snapshot with 70% loss and 2 with 60%. In all 400, every checker passed and every probe
executed within 5 s. `replicaExecutesInTimeAlthoughItNeedsASnapshotForMissedDecisions` and `retryAfterALateSnapshotNeedsNoFaultyPrefix` force the snapshot, and require that bound.

**Failed fixes.** With 70% loss, 5 of 50 still failed if a source that had answered a later pull did not count as failed, and 3 if any delivered byte kept the three timeouts.

## Two crashes beside a full laggard

**Found by** a developer (a model).

**Symptom.** A [full laggard](bounded-memory.md#the-laggard) did not vote. If two other replicas then crashed, new commands were refused in time. Those that
were proposed before contact ended cannot be refused, since the crashed replicas may have accepted them. They stayed unknown until the laggard had its
snapshot or a replica returned. The same happened if the laggard became full while two replicas were down.

**Fix.** Heartbeats say that a laggard is full. A peer that has no quorum without it stops admitting new commands, and requests its reserve for 5 s.
The laggard handles the messages of such peers as any voter does, up to an eighth above its limit and at least 16 MiB. It pulls nothing into the reserve.
The fix only drops fewer messages, so it needs no new safety argument.

| Option | Assessment |
|---|---|
| Decide the open instances as Nop | Some may be committed, and those execute only once the prefixes of all five coordinators are decided. Not built. |
| The laggard detects the crashes itself | Its slow link makes it suspect healthy peers, whose full load would then use up the reserve. Not built. |
| Vote until the transfer ends | Abstentions and limits alone fill the log. Not built. |
| Admit no retries | The clients of the crashed replicas would never learn their outcomes. Not built. |

The new test also showed that a full laggard beside two crashes started ballots whose replies it ignored, and logged a promise for each: four records
in 5 s, without end. It now starts none while it is suspended.

**Result.** In the simulator, for all 30 choices of the laggard and the two crashes, the commands of the first 0.7 s after the crashes had executed
within 1.7 s. After the laggard had been full for over a minute, which lets its limit expire, seven choices took up to 2.3 s. No outcome was unknown.
The fix has not been shown on processes: in four attempts, the laggard was not full, or not running, when the two replicas crashed.

**Cost.** The wire format changed, and a laggard can exceed its limit by the reserve. Only a snapshot frees the reserve, so repeated losses of the
quorum during one transfer can use it up. Open commands then stay unknown as before.

**Tests.** `FaultyMinorityTest.proposedCommandsAreDecidedWhileTheQuorumNeedsAFullLaggard`, and in `LaggardReserveTest`
`fullLaggardVotesOnOpenCommandsAndRetriesAfterTwoCrashes`, `everyCommandHasAnOutcomeIfTheLaggardBecomesFullInTheOnlyQuorum` and
`retriesCannotExceedTheReserveOfAFullLaggard`.

## Retries used up the reserve

**Found by** a developer (a model). Five quorum losses each brought 6 MB of retries. The third exhausted the reserve, and the open commands of
the fourth and fifth ended as unknown.

**Fix.** The reserve is larger by half, and that part takes no proposal that its coordinator stamped after requesting it.

**Test.** `LaggardReserveTest.fullLaggardVotesOnOpenCommandsAfterRepeatedQuorumLosses`.

**Left open, and [fixed later](discarded-backlog.md).** The open commands alone can fill it (`LaggardReserveTest.fullLaggardVotesAfterOpenCommandsHaveFilledTheReserve`).
No finite reserve avoids that, since each loss adds commands that cannot be refused. Two ways remain, and neither was built: refusing all
commands until the laggard has a snapshot lets one slow replica stop the sale, and forgetting votes needs a new safety argument.

A later review found no small fix either. Limiting the open commands to the laggard's unused reserve ends in the same refusal. A laggard could drop the instances that f+1 other
replicas have executed and stored; with fewer, two lost disks would lose a sale. But the instance store treats a truncated prefix as executed, and a start treats a log that is
truncated beyond its snapshot as damaged. It would take a new durable state for the start, the executor and the offline export.
