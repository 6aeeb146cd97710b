# The log fills the space that the feed leaves

**Found by** a tester (a model).

**Symptom.** Three equal disks were filled up to the feed's reserve. After 9,500 commands at 100/s, the replicas exited together with "No space left on device", and again at each start. None had refused a command.

**Cause.** The feed stopped, so no checkpoint was saved and the log kept everything. Refusals depended on the feed's bytes in memory: about 40 per command, against 7 KB of padded syncs in the log.

| Option | Result |
|---|---|
| Refuse when the log's disk is low | Not enough. An idle replica logs about 2 MiB per minute, so all would exit hours later. |
| Delete the oldest segments | Anything else that fills the disk would erase the history. |
| **Also write the feed into the reserve** | Chosen. A few bytes of feed free megabytes of log. |

**Fix.** `LogDiskMonitor` measures the log's disk while neither this feed nor f+1 peers write as usual; reports say whether a peer does. The feed then continues to write, and the cluster refuses commands once the reserve is reached.
The feed counts its disk as full half of `feed_retention_mib` before the reserve, so the alert still precedes the refusals by as many changes as with a failed disk.

**Cost.** 128 MiB less for the feed by default. If more than f separate feed disks accept no write at all, the idle log still grows until one is repaired.

That stays open, with the expected failure `BoundedStateTest.idleLogStopsGrowingWhileNoCheckpointCanBeSaved`. Even the reserve of 2 GiB lasts 17 hours, during which commands are already refused. These were judged by reading, and not built:

| Option | Why not |
|---|---|
| Save a checkpoint anyway | It frees the only durable copy of the unwritten changes. |
| Put those changes into the checkpoint | Up to 256 MiB in each snapshot's header, in a new format. |
| Stop the idle announcements | A replica may announce only below a logged limit, so it would stop voting. A laggard whose feed disk works could then not catch up, and stale reads would end too. |
| Delete the log segments that have only idle records | The log frees only a prefix, and a replay takes a missing segment for damage. |

**Tests.** `FeedDiskFaultTest.fullDisksRefuseCommandsAndWriteWhatTheLogWaitsFor`. The simulated disks have no size, and no test had the feed and the log on one full disk.
