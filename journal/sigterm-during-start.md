# SIGTERM during a start gave exit code 143

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** A supervisor counted a stop during the replay as a failure.

**Cause.** The signal handler was installed only once the replica listened.

**Fix.** `ServerCommand` installs it first. Before the replica has started it only halts, which storage tolerates like any crash.

**Cost.** None. A signal in the JVM's own start-up still gives 143.

**Test.** `LauncherTest.sigtermDuringTheStartGivesExitCodeZero`.
