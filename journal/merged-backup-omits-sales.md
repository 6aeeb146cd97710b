# A merged backup omitted acknowledged sales

**Found by** an independent tester (a model), in the new `backup --data-dir`. A cluster sold a seat, returned to old copies, and sold another.
The merge of one directory from each period exited with 0, and lacked the first sale.

**Cause.** It took the latest snapshot to include everything before its watermark. That holds only within one history.

**Fix.** `StoredHistory` compares the decisions and result sums of each pair of directories, and the command refuses a fork. It also refuses
a directory that ends before the latest snapshot, unless the log of that snapshot has its last commit. Each directory can still be backed up alone.

**Cost.** The operator must leave out a directory that is merely old. Within one history it adds nothing.

**Snapshots of 0.3.0** have no sums, so a fork before one was merged once its log was truncated. A developer (a model) showed that in `OfflineExecutorTest`.
A directory with an older snapshot and later commits must now share one of those with that log. Otherwise each is backed up alone, even within one history.

An independent tester (a model) then got past both checks with a directory that had been started without a command: its Nops reached the snapshot,
and it had no later commit. Refusing all such directories would refuse an idle cluster. Each is now executed alone, and its state must equal that of the snapshot.
That costs one more replay, and refuses a directory of the same history that lacks some of the snapshot's commands.

**Sums that show nothing.** An independent tester (a model) suspected that different origins or dropped entries hide a fork, and a developer (a model) showed it on processes.
A cluster of 0.3.0 sold a seat, and two replicas received that sale in a snapshot. Earlier copies were upgraded, ran without a command, and wrote snapshots. The first cluster was then started once more.
Three of seven merges of two such directories exited with 0 and lacked the sale. The checks took a comparison that was impossible for one that had passed, in four ways:

| The older directory has a command that the latest snapshot lacks, and | Now |
|---|---|
| The latest sums have an earlier origin than its own, as in that run | The rules for snapshots without sums apply. |
| The latest sums have dropped their entries for that time | The same. |
| The latest sums cover the commit in its log, and have no entry for it | Refused as a fork. Only the converse was checked. |
| It got the command in a snapshot of 0.3.0, and the last commit in its log is an earlier, shared one | The states must be equal. |

The last three were shown only in a test. Those three merges now exit with 2. The cost is that of snapshots without sums, for more pairs: a directory of the same history is refused if it
shares no later commit and ends in another state. Sixteen merges within one history of 0.3.0 or d081118, with a crash, a return and a rejoin, kept every sale and exit code 0.

**Test.** `OfflineForkTest`, of which four cases failed before, `OfflineExecutionTest.rejectsHistoriesThatHaveForked` and `OfflineExecutorTest.mergesIdleDirectoryOnlyIfSnapshotWithoutSumsHasItsState`.
