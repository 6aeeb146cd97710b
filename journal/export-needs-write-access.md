# `export-snapshot` cannot read a read-only directory

**Found by** an independent tester (a model), on a read-only mount, as after a disk error. The command also accepted another cluster's configuration.

**Cause.** It opened the directory as a replica does, which creates and locks a file for writing, and it checked no identity.

**Fix.** `FileDisk.openForReading` takes a shared lock and creates nothing. `SavedState.replayLogs` checks the identity in the log. Neither has a cost.

**Tests.** `FileDiskTest.readerCreatesNoFileAndExcludesWriter` and `OfflineBackupTest`.
