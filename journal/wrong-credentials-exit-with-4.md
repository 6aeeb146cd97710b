# Wrong credentials gave the exit code of an outage

**Found by** an independent tester (a model), on the build 80c2b55.

**Symptom.** `status` and `backup` exited with 4 for another `cluster_id`. So did `watch` for an untrusted certificate.

**Cause.** They returned 4 for every failure. Conversely, any `SSLException` but a timeout counted as wrong credentials.

**Fix.** `ReplicaProbe.selectExitCode` selects the code; `status` does not use it yet. Of the TLS errors, only a certificate error or
a peer without TLS counts as wrong credentials.

**Cost.** Scripts see 1 instead of 4.

**Test.** `ClientCredentialsTest` and `SecureClusterTest`, whose `statusExitsWithAnErrorForAWrongToken` is expected to fail.
