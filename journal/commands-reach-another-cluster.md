# Commands succeeded against another cluster

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** Without TLS, `status`, `hold` and `backup` succeeded against a cluster with another `cluster_id` on the same ports.

**Cause.** Only the certificates tied a client to its cluster.

**Fix.** The commands send the ID in the gRPC header `seatlog-cluster-id` (`ClientCredentials.withClusterId`). `ClusterIdCheck` rejects
another one before the call starts, and names both. Asking for the status first was rejected: it costs a round trip, and the replica
can change between the calls.

**Cost.** A call without the header is accepted, as are HTTP requests, and earlier releases ignore it.

**Test.** `LauncherTest.commandsRejectAnotherClusterAtTheSameAddress`.
