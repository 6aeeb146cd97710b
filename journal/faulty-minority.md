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

## The snapshot was not needed

**Found by** a developer (a model): seed 3001319 failed at b286830 with the same pattern.

**Cause.** When a stalled prefix is decided, the watermark advances by seconds at once. A replica whose retention is full truncated all of that in
the same step, before a peer that had missed the decision could even hear of it.

**Fix.** What a peer in contact lacks outlasts the retention by 1 s, and longer on long routes (`PullRetention`). The instance store limit still applies.

**Cost.** Up to one more second of instances in memory while a peer lags.

**Tests.** `CompactionTest.peerThatMissesTheDecisionAtTheEndOfAStallPullsIt` fails without the fix. So does the schedule of
`FaultyMinorityTest.quorumNeedsNoSnapshotForTheDecisionsOfLossyReplicas`, where the quorum installed one and two snapshots, and answered 34 and 67
commands as unknown. No script reached the full 5 s, so the tests show the removal of this step, not that no other schedule can miss the bound.

## Two crashes beside a full laggard: open

A [full laggard](bounded-memory.md#the-laggard) does not vote. If two other replicas then crash, new commands are refused in time. Those that
were proposed before contact ended cannot be refused, since the crashed replicas may have accepted them. They stay unknown until the laggard has its
snapshot or a replica returns.

A fix needs a reserve in the laggard's store for deciding open instances, and a signal that stops admission while it is used. It has not been built.
`FaultyMinorityTest.proposedCommandsAreDecidedWhileTheQuorumNeedsAFullLaggard` is expected to fail.
