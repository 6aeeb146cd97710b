# A rejected start overwrote the pid file

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** After `server` had been started on a running replica's directory under another name, `cluster` no longer stopped that
replica.

**Cause.** The file is written before the directory is locked, unless it names a running replica. That check looked for the new
process's name.

**Fix.** It accepts any name (`PidFile.isInUse`).

**Cost.** None.

**Test.** `LauncherTest.rejectedStartLeavesThePidFileOfAnotherReplica`.
