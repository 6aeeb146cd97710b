# A replica hung on its log, and stayed ready

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** With a full pipe as standard error, a replica answered no command, reported `SERVING` and ignored SIGTERM.

**Cause.** Every thread wrote its log lines itself. The status was the last one that the protocol thread had published, however old.
The shutdown joined that thread.

**Fix.** A replica's standard error goes through `AsyncErrorStream`, which drops output when its queue is full. Logback's asynchronous
appender was rejected, since the final error message does not pass through it. `Pipeline.getStatus` reports `NO_QUORUM` and a notice
once the protocol thread is 2.5 s behind; that thread already reported a hang of the log or the executor. The shutdown halts after 20
s.

**Cost.** Lines are lost while 2,048 writes are queued, and a killed process loses those of its last moment. The JVM writes its own
fatal errors directly, so it can still block while it exits.

**Test.** `LauncherTest.replicaServesAndStopsWhileStandardErrorIsAFullPipe` and `HungReplicaTest`. The timeout of the shutdown has no
test.
