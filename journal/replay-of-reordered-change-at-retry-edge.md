# A replay failed on a reordered change at the edge of the retry window

**Found by** a tester (a model), by reading. A test reproduced it.

**Cause.** A change's rank can exceed its timestamp. So the feed after a backup's watermark can have a change that the backup reflects, and `StateReplayer` relied on the stored result to skip it.
If its request ID was almost a retry window old, the backup had expired that result. The table then threw "timestampMicros is below an earlier watermarkMicros",
and `advance-backup` could never advance that backup. A starting read replica runs the same code.

**Fix.** The replay skips each change whose timestamp is at most the watermark. The table is needed only for later ones, whose results it still has. It costs nothing.

**Test.** `FeedBackupsTest.backupHasAReorderedChangeWhoseRequestIdHasExpiredInIt`. No earlier replay had a request ID that old.
