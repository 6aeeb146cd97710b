# An interrupted `backup` left its `.partial` file

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** The file remained after SIGINT or SIGTERM.

**Cause.** Only a `finally` block deleted it, and the JVM runs none on a signal.

**Fix.** The name is registered for deletion at exit before the file is created.

**Cost.** None. SIGKILL still leaves the file.

**Test.** `LauncherTest.terminatedBackupLeavesNoFile`, with a real process and a server that stalls.
