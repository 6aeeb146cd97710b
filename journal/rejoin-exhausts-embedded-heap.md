# Rejoins ended healthy embedded replicas

**Found by** an independent tester (a model), with five processes whose state machine copies its state for each snapshot.

| Symptom | Cause | Fix |
|---|---|---|
| With 1 GiB, G1 and 210 MiB of state in parts of 1 MiB, one rejoin ended up to four replicas with `OutOfMemoryError`. | G1 gives each part 2 MiB, so two snapshots took four times the state. | The budget includes the collector's padding (`HeapRegions`), and the start rejects that heap. |
| With 1.5 GiB and 390 MiB of state, two rejoins ended their source. | Each request caused a capture, and the budget was checked only afterwards. | Peers share a snapshot, or lose theirs, before the capture. Requests and the periodic snapshot share a pending capture. |

**Rejected.** Splitting the parts comes too late, since the state machine has already allocated them. Requiring ZGC would reject heaps that suffice.

**Cost.** Under G1 with up to 4 GiB, a state machine needs heap for five times its state instead of three, unless it declares smaller
parts with `getMaxSnapshotPartBytes`. The seat service is unaffected.

**Tests.** `HeapRegionsTest`, `HeapBudgetTest.rejectsStateWhoseSnapshotsFitOnlyWithoutPadding` and
`BoundedStateTest.capturesNoSecondSnapshotIfTwoDoNotFit`.
