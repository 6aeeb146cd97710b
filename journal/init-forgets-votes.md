# `init` on an emptied directory sold a seat twice

**Found by** an independent tester (a model). One of the three replicas that knew a sale was emptied and initialized again. With the two that had never
seen it, it formed a quorum and sold the seat again.

**Cause.** `init` overwrote the marker that showed that the member had voted, and looked only for log records and a snapshot.

**Fix.** `init` refuses if a marker of this replica, for any path, is beyond the first record, or if the directory has any log, snapshot or
`damaged-*` file. It deletes the marker of an earlier `init` in another directory. After a reboot, an empty directory leaves no evidence.

**Cost.** A cluster ID that has run cannot be initialized again on that machine until it reboots.

**Tests.** `InitializationTest`, `MarkerFileTest.markerOfAnotherPathPreventsInitializationAndTrustInAnOldCopy`.
