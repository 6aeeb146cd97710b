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

**Test.** `OfflineExecutionTest.rejectsHistoriesThatHaveForked` and `OfflineExecutorTest.mergesIdleDirectoryOnlyIfSnapshotWithoutSumsHasItsState`.
