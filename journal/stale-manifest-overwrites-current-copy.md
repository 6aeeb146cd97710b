# A stale manifest overwrote the current one

**Found by** an independent tester (a model). With an old `wal-manifest-0`, as after one lost write, the start overwrote the correct copy 1,
dropped the newest segment and reported a lost disk.

It could also lose a vote. With a rollover between the two manifests, no marker and a true `--trust-disk`, the replica counted as current
without its newest records. A test of the replica's storage showed this; it was not tried on processes.

**Cause.** Manifests had no order, so copy 0 won. The repair also ran before anything else was checked.

**Fix.** The copy with the higher sequence number wins, and a start writes nothing until the snapshot and the whole log are verified.
Two valid copies of format 1 still have no order: copy 0 wins at the first start, and the marker exposes a loss.

**Cost.** 24 bytes per manifest.

**Test.** `MixedFilesTest.oneStaleManifestLosesNothingEvenWithoutAMarker`.
