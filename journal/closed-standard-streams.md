# Log lines overwrote the Java heap

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** A replica that was started with `>&- 2>&-` died with SIGSEGV.

**Cause.** The JVM opened ZGC's heap file on descriptor 2, and the log was written there.

**Fix.** `bin/seatlog` opens `/dev/null` on each closed standard descriptor. It opens standard output read-only, so that a command
whose result is lost still fails.

**Cost.** None. A program that embeds a replica needs the same precaution in its own launcher.

**Test.** `LauncherTest.replicaServesWithClosedStandardStreams`.
