# An embedded replica with a durable listener never rejoins

**Found by** a tester (a model).

**Symptom.** The listener answered `requestDurability` as the manual says: true once it had stored the commands. On an empty directory, the replica fetched a snapshot every 5 s and stayed `REJOINING`.

**Cause.** A peer's snapshot asked the same question, about commands that the listener would never see. Only the change feed can copy those from its peers.

**Fix.** A peer's snapshot asks `requestHistory`. By default that waits for the commands that were reported, which the snapshot would also remove from the log. Always answering true would have lost those.

**Cost.** A listener that copied history from its peers in `requestDurability` must override the new method.

**Test.** `SnapshotStageTest.peersCheckpointWaitsOnlyForTheCommandsThatTheListenerHasSeen`. Both listeners that had used the call, the feed and its simulation, copy from peers.
