# A wrong replica outvotes the correct ones

**Found by** an independent tester (a model). With two replicas down, one bit flipped on a third. After a pause of 5 s of the two correct
replicas, both laggards copied the wrong snapshot. The correct replicas stopped as `DIVERGED`, and three served the wrong owner.

**Cause.** A peer's sums expired after 2 s and were never logged, so silence or a restart ended a dispute. Copies of one snapshot counted as
independent results. Without a quorum, both sides kept answering.

**Fix.**

- A dispute is a log record, and reports pass it on to replicas that never heard the differing peer. Reports no longer expire.
- A replica with an open dispute is `DISPUTED`: it votes, and serves nothing.
- The operator ends a dispute by emptying the wrong replica's directory. A new incarnation is not enough, since a reboot takes one too.
- Each state has a `Lineage`, and replicas that one fault could explain count once in a quorum.

**A fix that failed.** At first, two copies counted separately if the differing state had forked from them no earlier than they had from each
other, since it should then share their fault. Another independent tester (a model) flipped a bit on one replica, let three others copy it, and
restarted the source, whose disk never had the flip. The three copies then stopped both correct replicas. Now all states with one root count once.

**Rejected on reasoning.** Discounting a copy only through its snapshot's watermark misses a fault that no command has touched at the time of
the copy. Comparing the counts of lineages on both sides lets two equal faults outvote the last correct replica.

**Cost.** One faulty replica stops the sale until the operator acts if fewer than three independent replicas confirm the others: with two down,
or after two have copied their state from others, as most will have in an old cluster. Even with a quorum, healthy replicas refuse commands, and report those in flight as unknown,
until the quorum's reports arrive, one every 250 ms. Snapshots have format 3, and the log has a new record type.

**Limit.** Transfers before format 3 are unknown, so those states count as independent. A disk that is lost during a dispute withdraws its side.

**Tests.** `DisputeTest` and `DivergenceTest`: `disputeOutlivesSilenceAndRestarts`, `disputeOutlivesLogTruncation`, `copiesOfCorruptedStateDoNotOutvoteCorrectReplicas`,
`copiesDoNotOutvoteSourceThatHasLostTheirFault`, `neitherSideOfDisputeAcknowledgesCommands` and `replicaLearnsOfDisputeWithSilentPeersFromOtherReplica`.
`BackupCaptureTest` covers a backup during which a dispute begins.
