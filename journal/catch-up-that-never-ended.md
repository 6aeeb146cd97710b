# Three ways in which catching up failed

Found by models that tested release 0.5.0 on real processes.

## Restarts during one transfer ended in a crash loop

**How it showed.** A replica with a new disk, in the second epoch, was restarted 11 to 13 times while its snapshot was delayed. Each start added 30 MiB to its log.
From 330 MiB on, with a heap of 360 MiB, every start ran out of memory.

**Cause.** A full laggard [discards its backlog](discarded-backlog.md), and its next checkpoint lets the log drop it too. A replica without its epoch's state can save no checkpoint.
The rule "discard again only after a save" was kept in memory, so each start discarded once more and logged another backlog. A start reads the whole log.

| Option | Verdict |
|---|---|
| A log record for the discard | A new format, which a rollback to 0.5.0 cannot read, and the log still grows |
| A checkpoint without a state | A new format, and a second meaning of "saved" in the restore |
| **Count discarded bytes that the log still has as backlog, beyond one store and its reserves** | Chosen |

The log of such a replica now ends at two backlogs. It then ignores its peers' proposals, like any full laggard, until it has the snapshot.

**Test.** `BoundedStateTest.boundsLogOfLaggardThatRestartsDuringTransfer`. Without the fix, the log had 36.7 MB after 14 starts, and grew with each.
My first version passed without the fix: the harness delivered the parts of earlier starts first, so no transfer got far enough for a discard.
The simulator missed the bug because its transfers end within a few restarts.

## A laggard crashed on a damaged chunk of its own

**How it showed.** One bit of a paused replica's checkpoint was flipped. On its return, it combined its own chunks with a peer's changes, truncated its log, cleared its state, and exited at the damaged chunk.

**Cause.** `hasChunk` is true for a chunk that nobody has read since the start.

**Fix.** Before it saves a peer's checkpoint, `CheckpointStore` reads every chunk that the download reuses. A damaged one fails the save, and the next transfer fetches it.
The cost is a second read of those chunks, while execution is paused.

**Test.** `IncrementalCheckpointTest.laggardFetchesDamagedChunkThatItWouldReuse`, which fails with the same exception without the fix. The earlier test damaged only the sources.

## After a change of members, a long outage fetched the whole checkpoint

**How it showed.** After 18 minutes, a replica whose index had fallen from 3 to 2 fetched 103 MB. Its neighbour fetched 0.5 MB.

**Cause.** `CheckpointStore` kept the replica's index of the first epoch, and so looked up the sums that the source retains for another replica.

**Fix.** The store has no index. Each `PlanDownload` carries that of the current epoch.

**Test.** `IncrementalCheckpointTest.longOutageReusesRecordsUnderTheIndexOfTheCurrentEpoch`. No simulated outage lasts the 17 minutes that the recent sums cover.
