# A successful purchase exited with 1 on a nearly full disk

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** With 10 MiB free where seatlog is installed, `purchase` bought the seat, printed a JVM error and exited with 1.

**Cause.** The command's own JVM wrote the class archive at its exit, and a failure replaced the exit code.

**Fix.** That JVM only lists its classes. A second one writes the archive, and its exit code is ignored. The archive is synced before
it is renamed, since one with unwritten blocks crashed later commands.

**Cost.** One more JVM start in the first command, and in each command while the disk stays full.

**Test.** `LauncherTest.exitCodeIsTheOutcomeOfASubmissionOnAFullDisk`.
