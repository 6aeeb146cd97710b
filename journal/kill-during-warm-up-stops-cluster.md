# Killing one replica during the warm-up stopped all of `cluster`

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** `cluster` stopped the other replicas, which already served.

**Cause.** Until `cluster ready`, every exit counted as a failed start.

**Fix.** An exit by a signal is logged as it is later, and `cluster ready` follows once the replica has been restarted. A replica that fails by itself still
ends the start. `bench` and `demo` fail in both cases.

**Cost.** A script that waits for `cluster ready` waits until the killed replica is restarted.

**Test.** `LauncherTest.clusterOutlivesReplicaThatIsKilledDuringItsStart`, on real processes.
