# The upgrade moves cluster time ahead

**Found by** an independent tester (a model). Two replicas of 0.3.0 started once with clocks 10 h fast, and requested a limit that nobody
used. After the upgrade, with five correct clocks, all holds had expired and every request got `REQUEST_EXPIRED`.

**Cause.** The highest limit, less 3 s, counted as a time that the cluster had reached. A limit is only a permission.

**Fix.** The log stores the time that a majority has reported, apart from the limits. The limits of earlier releases become one
[inherited limit](../docs/protocol.md#lost-disks). A rejoin would still have to wait for it, so all replicas report what they have
records of, and only that must be decided.

**Cost.** A new log record, which earlier releases cannot read. While an inherited limit is ahead, a rejoin needs all replicas, until all
have run together once. If 0.3.0 stamped a proposal far ahead, the rejoin waits for that time, or for `--trust-disk`. A replica that announced its
timestamps far ahead votes, but takes no commands until then, as on 0.3.0.

**Test.** `InheritedLimitTest`; all 13 cases failed before.

**Rejected.** Refusing to start needs an operator, and trusts one wall clock. Lowering each limit to the replica's own records is unsafe: a
stopped peer can hold a proposal of a replica that has lost its disk (`rejoinWaitsForProposalThatOnlyStoppedReplicaHas`).

## After `--trust-disk`

Only a rejoin lowered the inherited limit. A replica that had started with `--trust-disk` kept it, so every later rejoin needed all five
replicas until real time had passed it.

**Fix.** While its inherited limit is ahead and it hears all peers, a voting replica collects the reports of a rejoin. It lowers the limit once
it has decided what they name.

**Rejected.** Adopting a peer's lower limit: that peer may never have stored the high one, and all five may start with `--trust-disk`.

**Tests.** `rejoinAfterUpgradeWithTrustedDisksNeedsOnlyQuorum`, `loweredLimitOfTrustedDisksSurvivesRestartAndEndsProbes` and
`trustedDisksKeepInheritedLimitUntilAllReplicasHaveReported`.
