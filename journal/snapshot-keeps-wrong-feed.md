# A snapshot repaired a wrong replica's state, but not its feed

**Found by** a tester (a model), who changed an event in a replica's heap and cut its links within 250 ms.

**Symptom.** The replica computed `NOT_ON_SALE` for a hold that its peer had acknowledged, and later installed a snapshot. All three served without an alarm, but its feed lacked the hold for good, and a replaced disk copied that.

**Cause.** The feed has the results through the watermark. A snapshot is compared only through the last complete checkpoint, and [for the laggard's own instances](snapshot-overwrites-wrong-replica.md#results-after-the-last-checkpoint).

| Option | Result |
|---|---|
| Compare the other coordinators' instances too | The peers do not know where the laggard's results end, so they would have to keep all sums. |
| Hide that range after the installation | A crash in between would keep it, and the laggard may have the only copy that is left. |
| **List it as unconfirmed before the snapshot is saved** | Chosen. |

**Fix.** A peer's snapshot waits until the last 10 s of the own results are [listed as unconfirmed](copies-keep-unconfirmed-changes.md), unless the feed's disk has failed. The filler then replaces them with a confirmed copy.
The same applies to the end of a feed that has outlived its log.

**Cost.** Two syncs before the installation, and a second copy of 10 s. Until that arrives, usually within a second, the replica serves its own version. It reports no divergence, since it gave no wrong answer to a command.

**Tests.** `WrongChangeTest.peersSnapshotWaitsUntilTheResultsThatItSkipsAreListedAsUnconfirmed` and the two after it. `DivergenceTest` has no feed, and the simulated feeds store no results.
