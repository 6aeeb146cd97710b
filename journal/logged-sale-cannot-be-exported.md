# A sale that is in the log cannot be got out

**Found by** independent testers (models), in two ways. After an upgrade, a return to the old copies and a second upgrade, all five disks counted
as lost and gave no backup. And `export-snapshot` omitted the last sales of a diverged replica that was killed before its final snapshot. A full
disk during that snapshot has the same effect.

**Cause.** Only a running replica could execute its log, and only as far as peers or logged announcements showed it to be complete.

**Fix.** `OfflineExecutor` executes every committed instance in one or more directories, and skips the undecided ones. `export-snapshot` uses it, and
so does the new `backup --data-dir`, since a CSV cannot be restored. If the log is damaged, `export-snapshot` prints the snapshot and exits with 1.

The five disks still do not vote: they are behind their markers, and nothing shows that the lost records were empty.

**Cost.** The commands read and execute the log, in memory. `export-snapshot` now rejects the configuration of another cluster.

**A regression.** Skipping undecided instances [invented sales](offline-backup-invents-sales.md), and was replaced.

**Tests.** `OfflineBackupTest`, and `OfflineExecutionTest`, which compares the files with the running replicas after every step.
