# A feed disk that was replaced under a running replica counted as a whole copy

**Found by** a tester (a model), with ext4 on loop devices.

**Symptom.** Five feed disks failed and were replaced with empty ones, each only after the metrics and `member list` had shown the previous one as complete. Then no replica had the history.

**Cause.** The directory was listed once, at the start. A vanished segment stayed in the coverage until a request read it.

| Option | Result |
|---|---|
| Compare the directory's device and inode | A new disk can have the same numbers, and an emptied one does. |
| Read the directory again after each failed write | A full disk would repeat that four times per second, and a healthy disk can be replaced too. |
| **Check the oldest, the newest and the open segments in each step** | Chosen. It also notices an older image of the disk. |

**Fix.** If one of them is missing or too short, the writer drops the store, so the replica counts as no copy and has a gap. It then reads the directory as at a start, writes what memory has, and copies the rest.
Segment numbers continue, since a transfer of the old store may still write an index. A disk that was separate must be so again: changes in the bare mount point would vanish below the next mount.

**Cost.** About three `stat` calls per step of the writer. Going back to the log's disk takes a restart. Another deleted segment is still found only when it is read.

**Test.** `FeedDiskFaultTest.diskThatIsReplacedUnderARunningFeedCountsAsNoCopyUntilItHasTheHistory`. Every earlier test and scenario replaced disks between two processes.
