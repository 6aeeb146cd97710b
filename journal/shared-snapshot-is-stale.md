# A laggard got another laggard's stale snapshot

**Found by** a developer (a model), from reading the code. It was shown in scripts, not on processes.

**Symptom.** A replica with a lowered heap waited until its source's deduplication table had shrunk, and then received a snapshot with the earlier table, over twice its limit.
A peer that was ahead of the shared snapshot received that again at each request, and each request kept it from expiring.

**Cause.** If a second snapshot did not fit, `SnapshotSender` shared any whose following instances it still retained. A laggard chooses its source by the source's current state.

**Fix.** A snapshot is shared only if it is ahead of the peer, and if its table fits the peer's limit. Otherwise the earlier transfers end, and a new one is captured.

**Rejected.** Ignoring the request would let one slow laggard block another that a quorum needs.

**Cost.** In those cases, the other laggard's transfer restarts.

**Tests.** `SnapshotSharingTest.peerWithSmallerHeapGetsNoEarlierSnapshotWhoseTableDoesNotFit` and `peerGetsNoSnapshotThatItHasPassed`.
