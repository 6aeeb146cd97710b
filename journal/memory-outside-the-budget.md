# Memory outside the heap budget

**Found by** a developer (a model), by listing what can hold heap at once. A test shows each excess; none ended a real process.

| Holder | Excess | Fix | Test |
|---|---|---|---|
| Send queues | 112 MiB per peer, against an allowance of 105 MiB for all on 4 GiB | One limit for all. A queue may hold twice what is free, so stalled peers leave room for the others. | `StalledPeerTest.stalledQueuesShareOneLimitAndLeaveRoomForOthers` |
| Deferred messages | 64 MiB on any heap | A share of their own | `HeapBudgetTest` checks only the sum |
| A backup download beside a transfer | A second snapshot | The download is aborted if it exceeds the spare heap | `SpareHeapMonitorTest` |
| Clients' open requests | A quarter of the heap, and an open call retains 2.5 times what it counts | Their limit follows the spare heap | `SpareHeapMonitorTest` |
| Sending one snapshot while receiving another | A second snapshot | The outgoing transfers end | `BoundedStateTest.laggardReleasesTheSnapshotThatItSendsIfTheIncomingOneDoesNotFitBesideIt` |
| The table of a peer with a larger heap | Any size | Heartbeats carry the table's size, and the replica waits with a notice | `TableLimitTest.replicaFetchesNoTableFarAboveItsLimit` |
| A full laggard's reserve | 105 MiB on 4 GiB | It is a part of the instances' share | `HeapBudgetTest` |
| The index of queued retries | 8 MiB | A share of its own | `HeapBudgetTest` |
| Datagram windows | About 20 MB per stream and direction | They count towards the send queues' limit, and can always hold 1 MiB | `WindowLimitTest` |
| The keys that a laggard indexes to vote on small batches | About 48 bytes per key | They count towards its backlog | `BoundedStateTest.indexedKeysCountTowardsTheLimitOfALaggard` |

Fixed shares for a backup and for the clients were not built: either would take the table's limit on 4 GiB below the reference load.

**Cost.** The table's limit falls from 999 to 967 MiB on 4 GiB, and from 58 to 31 MiB on 512 MiB. The instance store's falls from 841 to 701 MiB on 4 GiB. During a transfer, a backup may have to
come from another replica, and an overload closes client connections sooner. A replica that waits for a smaller table while a quorum needs
its vote can stop the cluster until it gets a larger heap.

**Reruns,** once each, on overloaded cores. On 4 GiB, with the table at its limit and a stalled backup download, a source kept a snapshot of
711 MiB for about 70 s. It aborted the download, and had at most 2.5 GiB in use after a major collection. The laggard caught up.
No replica ran out of heap in the scripts of the [first fix](admitted-load-exhausts-heap.md).

A [lowered heap](lowered-heap.md) has its own entry.

**Still open.** The holders without a share are listed in
[sizing](../docs/sizing.md#heap). By the code, a snapshot write that takes a whole retry window keeps a second copy of the table; no test shows that.
