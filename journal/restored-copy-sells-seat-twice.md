# A copy restored over a directory sold a seat twice

**Found by** an independent tester (a model). An old copy was written over one directory with `cp -a`. At its third start the replica
voted without its earlier votes. Other runs ended in a crash loop, or in a false report of a rollback.

**Cause.** A segment's tag was its predecessor's plus one. After the restore, a leftover file got its old tag again, so the replay ran from
the new groups into stale ones, and reached the position marker across a gap.

**Fix.** Each segment has a random 64-bit ID in its tags and checksums, and only one process ever writes it. Any mix of files therefore
gives a prefix of one history, or damage. The replay also requires consecutive positions, which covers directories of format 1.

A prefix was not enough. A kill can leave synced records beyond the marker; if a shorter copy then runs, the longer one reaches the new
marker with other records. The marker now names its segment, and validates only a log that has it.

**Cost.** Storage format 2, without a downgrade. The first start migrates the manifests.

**Tests.** `MixedFilesTest`, `WriteAheadLogTest.restoredManifestsNeverReviveTheRecordsOfALaterRun`, `MigrationTest`.
