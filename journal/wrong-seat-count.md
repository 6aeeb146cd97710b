# A wrong `seat_count` gave an unreadable error, and blocked the corrected start

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** The start printed two hashes and exited with 1, which systemd restarts for ever. On an empty directory it succeeded, and the corrected start was rejected.

**Cause.** A directory stores only a hash of the fixed keys, from its first start on, and a mismatch was an ordinary `IllegalStateException`.

**Fix.** `WrongOwnerException` becomes exit code 2, with every fixed key and its current value. The files of a start on an empty directory
that never got an incarnation hold no vote or command, so a start with another configuration deletes them (`UnusedStorage`).

The error still lacked the stored value, so each start and `init` now also write the values to `fixed-keys`. Only the hash decides: putting the
values into the manifests would have changed three formats for one message.

**Cost.** A directory that no start of this release has migrated yet still gives the two hashes and exit code 1. After `init` with a wrong value, the directory
must be emptied and initialized again.

**Test.** `LauncherTest.changedSeatCountIsAnInvalidConfiguration`, `WrongConfigurationTest.wrongSeatCountOnEmptyDirectoryDoesNotBlockCorrectedStart`.
