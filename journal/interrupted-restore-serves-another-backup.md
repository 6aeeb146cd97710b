# An interrupted restore served the state of another cluster

**Found by** an independent tester (a model). `init --backup` failed between the snapshot and the first log record. A second `init`, for
another cluster, refused the directory, but `server` adopted the snapshot. It spread to all five replicas, and a seat was sold twice.
Removing only `wal-*` left the same state, and a test of the replica's storage showed that it was adopted too.

**Cause.** Only the log had an identity, and `init` was not atomic.

**Fix.** All manifests store the replica's identity and a random directory ID. Another identity stops the start, with no file changed.
Two directory IDs are damage, and so is a snapshot without a log. `init` works under the file `init-in-progress`: while that exists,
`server` refuses to start, and `init` may replace the files.

A snapshot of format 1 has no identity. It is accepted only beside a log of format 1 that has the right one, and gets it at that start.

**Cost.** A directory without `wal-*` fetches its snapshot again.

**Tests.** `InitializationTest`, and the snapshot cases of `MixedFilesTest` and `MigrationTest`.
