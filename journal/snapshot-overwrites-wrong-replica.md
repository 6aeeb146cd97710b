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

**Limit.** Only complete checkpoints can be compared. A replica that is cut off within 250 ms of its first wrong result, or crashes within
about a second of it and before any dispute, has none that includes it. If it then needs a snapshot, that corrects its state with no
report. `replicaThatCrashesBeforeTheCheckpointOfItsWrongResultStops` is expected to fail. Peers would have to keep a hash per command.

A developer (a model) found no small fix, and built none. The replica has only part of that checkpoint's commands, and its peers have only the sum of all, so neither
side can compute the other's value. Shorter checkpoints or logged announcements only narrow the window. Closing it takes a hash per instance in the
snapshots, or a peer's confirmation before each answer.
