# `advance-backup` read the feed of a disputed replica

**Found by** a developer (a model), by reading. After a wrong computation, a replica's feed can have a change that the others refused, and the advanced backup then had it too.

**Cause.** The tool checked for the marker of a divergence, but not for [that of a dispute](disputed-results-stay-in-feed.md), which lies beside the feed's directory.

**Fix.** It refuses both, at no cost. An operator who knows that the replica is correct can use a copy of the directory without the marker.

**Related.** [Copies from before a dispute](copies-keep-unconfirmed-changes.md), and [a separate disk without the marker](separate-feed-disk-loses-dispute-marker.md).

**Tests.** `FeedArchiveTest.directoryOfAReplicaIsNotReadDuringADispute`, and `DivergedReplicaTest` with three replicas. The simulator runs no tools.
