# `advance-backup` read the feed of a disputed replica

**Found by** a developer (a model), by reading. After a wrong computation, a replica's feed can have a change that the others refused, and the advanced backup then had it too.

**Cause.** The tool checked for the marker of a divergence, but not for [that of a dispute](disputed-results-stay-in-feed.md), which lies beside the feed's directory.

**Fix.** It refuses both, at no cost. An operator who knows that the replica is correct can use a copy of the directory.

**Limit.** `backup-feed` can copy a wrong change in the second before a dispute starts, like any consumer. The manual says to start a new archive after a divergence.
That is open, with the expected failure `FeedArchiveTest.changeOfAReplicaThatLaterDivergesIsReplaced`. Not tried: copying only through the rank that a quorum has confirmed.

**Tests.** `FeedArchiveTest.directoryOfAReplicaIsNotReadDuringADispute`, and `DivergedReplicaTest` with three replicas. The simulator runs no tools.
