# `export-snapshot` omits the difference that stopped a replica

**Found by** an independent tester (a model), who flipped a bit of an owner in a replica's heap. The replica stopped as `DIVERGED`, but its export
equalled the quorum's.

**Cause.** A save skips each array that the previous snapshot had, so the final snapshot kept the page from before the fault.

**Fix.** The final snapshot is saved urgently, and an urgent save rewrites each array whose checksum has changed. Periodic saves do not, so that
a restart can still undo such a fault.

**Cost.** One checksum of the reused arrays per urgent save.

**Limit.** A difference that is only in memory is gone if the process dies before that save ends, since results are not logged. Another
independent tester (a model) showed that with a full disk. `export-snapshot` and the runbook now say so.
No fix exists: a crash can precede any write that follows the fault, and a full disk refuses it. Logging every result before its answer would [cost a sync per command](snapshot-overwrites-wrong-replica.md#results-after-the-last-checkpoint), and keep the wrong result, but still not the damaged state. `DivergenceTest.divergedReplicaThatCrashesBeforeItsFinalSaveKeepsTheDifference` is expected to fail.

**Test.** `ReplicaTest.finalSnapshotOfDivergedReplicaHasPartThatChangedInMemory`.
