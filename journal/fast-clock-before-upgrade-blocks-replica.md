# A replica that had a fast clock under 0.3.0 stays CATCHING_UP

**Open until `upgrade finalize`. Found by** an independent tester (a model). Under 0.3.0, one replica was down, one clock stepped 1 h ahead, and another replica
restarted with a clock 1 h ahead. After the upgrade, with five correct clocks, that replica stayed `CATCHING_UP` with a lag under 0.4 s and no
notice (4 of 4 runs, watched for 50 to 60 s). It did the same on an empty directory, and under 0.3.0 without the upgrade. It votes, and the
other four serve. With d081118 as the old release, all five serve.

**Cause.** 0.3.0 decided the replica's timestamps as unused up to 1 h ahead. `TimestampAllocator.getNextTimestamp` starts above them, and
`Readiness.canPropose` refuses a timestamp that far ahead of cluster time. A rejoin learns the decisions again from the peers. A script with
such logs gives the same symptom; the tester's logs were not inspected.

**No fix within the epoch.** A decided timestamp cannot take a command, and a command stamped above the decided ones would not execute for an hour.
Moving cluster time there would [expire all holds](upgrade-moves-cluster-time-ahead.md). By the code, the replica serves again when cluster
time nears the end of the decided range. Until then, clients have to use the other replicas.

| Rejected by reasoning | Why |
|---|---|
| Reopening the timestamps that are decided as Nop | A peer or a snapshot that has the decision skips a later command there, and the replicas diverge. |
| Executing this replica's commands before their timestamps | They would find holds expired an hour early. |
| Forwarding its commands to a peer | It is safe, but needs a new protocol for results and overload, and gains nothing over the clients' failover. |

**The first was then built** ("Experiment: reuse own timestamps that are decided as unused far ahead"). The replica reported `SERVING`, but on an empty disk its command never executed.
With its own disk, it sent a proposal that its peers could not decode, since that preceded its own announcements by 10 h.

**A change of epoch ends it,** since the next epoch has none of those decisions. `upgrade finalize`, the last step of every upgrade, is such a change, and does not need this replica to serve.
`EpochChangeTest.changeOfEpochFreesTimestampsThatAreDecidedHoursAhead` shows it in simulation; it was not run on directories of 0.3.0.
The replicas do not propose that change themselves: only the operator's configuration has the first epoch's addresses and capacity.

**Tests,** expected to fail: `InheritedLimitTest.replicaThatHasAnnouncedUpToLimitServesAfterUpgrade` and
`replicaThatHasAnnouncedUpToLimitServesOnEmptyDisk`. `othersServeBesideReplicaThatHasAnnouncedUpToLimit` passes with the same setup.
