# `export-snapshot` overstated what a lost disk holds

**Found by** an independent tester (a model). For a directory that was marked as lost, the command said that the export had every later command that the replica acknowledged.

**Cause.** The message described the replica, but the export has only what this directory logged.

**Fix.** The message names the exception. It does so for every directory, since nothing in an old copy shows that it is one.

**Test.** `OfflineBackupTest.restoresEverySaleAfterRollbackOfAllDisks`.
