# A feed disk that was mounted again was never written

**Found by** a tester (a model), with ext4 on loop devices.

**Symptom.** Three of five feed disks failed, and were mounted again with their content. `status` kept reporting the I/O error, and the cluster refused every command until those replicas restarted.

**Cause.** After an error the appender kept its segment open, so each retry used a descriptor of the dead file system. That also made a plain `umount` fail.

**Fix.** A failed write or sync closes the segment, and the next attempt starts another. A mere lack of free space keeps it, since that repeats four times per second.

**Cost.** One more segment per error that passes.

**Test.** `FeedDiskFaultTest.writingResumesAfterTheDiskIsMountedAgain`. The faults of `FaultyDisk` had ended for open files too.

**On XFS,** a reviewer (a model) still could not unmount the failed disk: `stat` fails there, which ended each step before the write that closes the descriptor. That error is now ignored, and a failed `statfs` closes it too.
The test is `FeedDiskFaultTest.writeIsAttemptedAlthoughTheSizeOfASegmentCannotBeRead`.
