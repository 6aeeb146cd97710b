# A Java read takes some replicas' lack of history for the cluster's

**Found by** a tester (a model), by reading and by comparing the libraries.

**Symptom.** `getOwnership` failed if its first endpoint was a reader without a feed. `owner` said that the history was gone, with exit code 6, while the only replica that had it was down.

**Cause.** `UNIMPLEMENTED` was final from any replica. `OUT_OF_RANGE` was final after as many attempts as endpoints, although attempts repeat on the reachable ones.

**Fix.** Either is final once every endpoint that is not removed has answered with one of them, as in the feed and the other libraries. Otherwise the read is `UNAVAILABLE`, and names the answer.

Such an answer does not count as an attempt, since there can be more endpoints than attempts. Another tester (a model) found that a read then hung if its last attempt was already open: that one neither failed the read nor had a successor.

**Tests.** `SeatClientTest.readIsOutOfRangeOnlyIfEveryReplicaLacksIt` and `readContinuesIfAReplicaLacksItWhileTheLastAttemptIsOpen`.
