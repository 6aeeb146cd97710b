# A snapshot overwrote a replica with wrong results

**Found by** an independent tester (a model) as two leads in the code. A developer (a model) showed them, and the other three causes, in scripted tests.

**How it showed.** A replica that had given a wrong answer installed a peer's snapshot and served again. It never reported `DIVERGED`,
or its files held the peer's state, so the operator could not find the wrong seat. On three processes, a disputed replica with a flipped bit
returned after 18 minutes and served, and its export had lost the flip. With the fix it stopped as `DIVERGED`, and its export had the flip.

| Cause | Fix | Test in `DivergenceTest` |
|---|---|---|
| After 17 minutes of commands, the snapshot had no sum at the replica's last checkpoint. | Snapshots retain 513 sums around each replica's last report (`RetainedSums`). | `divergedLaggardStopsAfterAnyAbsence` |
| The snapshot arrived before the executor had replayed the log, and was compared with older sums. | The comparison waits for the executor. | `divergedLaggardStopsIfSnapshotArrivesBeforeItHasReplayedItsLog` |
| Commands that executed during the save were not compared with the snapshot. | Execution pauses until the save ends. | `replicaExecutesNothingBetweenComparingAndInstallingSnapshotOfPeer` |
| Announcements are logged once a second, so a replay ended before the disputed checkpoint. | A dispute logs them. | `replicaThatCrashesAtTheStartOfADisputeReplaysItsWrongResult` |
| A replica that diverged during the save dropped its final snapshot, as older than the peer's. | It is saved whenever the log continues it. | `replicaThatDivergesWhileItSavesSnapshotOfPeerKeepsItsOwnState` |

**Rejected on reasoning.** Keeping fewer sums as they age misses the few checkpoints between the fault and the crash. Retaining the sums in the log
would lose them in a transfer. Keeping the files whenever the sums do not overlap would fill the disk in ordinary use.

**Cost.** Snapshots have format 4, with 6 KB more per absent replica. A laggard executes its backlog before it saves a peer's snapshot, instead of meanwhile.

A change of the epoch dropped the retained sums, which a tester (a model) noticed in the code. They now follow the member IDs; see `ResultAccumulatorTest`.

## Results after the last checkpoint

Only complete checkpoints were compared. A replica that was cut off within 250 ms of its first wrong result, or crashed within about a second of it, had none that included it.
A snapshot then corrected its state with no report. The replica has only part of that checkpoint's commands, and its peers had only the sum of all.

| Option | Why not |
|---|---|
| Shorter checkpoints | They only narrow the window. |
| Sums per instance after each replica's last report | A replica whose reports are lost goes on executing, so the peers do not know where its results end. |
| Compare with the snapshot's deduplication table | It has every result, but only for the retry window, and most absences that need a snapshot are longer. |
| **Sums of each coordinator's last instances** | Chosen. A replica answers the commands of its own instances, and proposes no more once it has failed. So they stay for any absence, and need no report. |

The laggard compares them before it installs a snapshot. It stops if a quorum confirms the snapshot at that checkpoint, and otherwise keeps its state and waits.

**Cost.** Snapshot format 6, with up to 16 KB per coordinator, and one map entry per executed batch.

**Cluster version 1** at first kept the gap, on the wrong assumption that the sums need a new format. Release 0.5.0 ignores bytes after the last field of a snapshot's header, so they now follow format 5 there.
Only a transfer from or to a replica that still runs 0.5.0 goes without them.

**Tests.** In `DivergenceTest`, `replicaThatCrashesBeforeTheCheckpointOfItsWrongResultStops`, which had been expected to fail, its variant for the first cluster version, `replicaThatIsCutOffBeforeTheCheckpointOfItsWrongResultStops` and `replicaKeepsTheStateOfItsLastWrongResultUntilAQuorumDecides`.

**What remains.** A fault that is only in memory ends with a crash, and the replay gives the right result. If the crash directly follows the wrong answer, only the client has seen it,
so no fix exists short of a sync or a peer's confirmation before each answer. `crashAfterAWrongAnswerLeavesTheSameLogsAndMessagesAsAfterARightOne` runs both histories, and `replicaWhoseFaultInMemoryEndsWithItsCrashStops` is expected to fail.
A sync would only report the wrong answer afterwards. A confirmation would prevent it, but misses the target of 220 ms. These are medians of 21 lone commands per coordinator in the scripted cluster with five regions, in steps of 5 ms, if each peer sent its result as soon as it has executed:

| The answer waits for, ms | Sydney | Tokyo | Frankfurt | Virginia | São Paulo |
|---|---|---|---|---|---|
| Its own execution, as today | 205 | 155 | 205 | 125 | 205 |
| One peer's result | 312 | 262 | 295 | 215 | 322 |
| A quorum's | 405 | 302 | 405 | 242 | 405 |

Nor are these compared: an instance of which only some commands have executed early, and a retry that was answered from another coordinator's instance.
