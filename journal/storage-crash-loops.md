# Storage faults that caused a crash loop instead of a rejoin

**Found by** independent testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a missing or old snapshot, every start failed with `log record precedes its proposal` | The snapshot was checked after the replay, which failed first | After a failure, the replay still reads which snapshot the log requires | `MixedFilesTest.missingSnapshotIsDamageEvenIfARecordCannotBeReplayedWithoutIt` |
| With an unreadable sector, every start failed | Only wrong bytes counted as damage | Three failed reads are damage. An unreadable manifest copy is restored from the other | `SystemCallTest.repeatedReadErrorIsDamage` |
| Each failed start added a 32 MiB file and a descriptor | Each start took a new file, and replayed files stayed open | A start continues in the last file, under a new segment ID. Only written files stay open | `WriteAheadLogTest.shortRunsShareOneFile`, `FileDiskTest.keepsNoDescriptorOfAReplayedSegment` |

**Rejected.** Treating every failure of the replay as damage: one bug would move the files of all five replicas aside.

**Cost.** A read error that lasts for three attempts causes a rejoin. A failed start still adds its few records to the log.
