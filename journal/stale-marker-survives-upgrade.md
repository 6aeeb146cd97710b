# A stale marker survived the upgrade, and a seat was sold twice

**Found by** an independent tester (a model), in the [first fix](stale-marker-validates-old-copy.md) for stale markers. A directory was moved
under the build d081118. After the upgrade, the copy at the old path voted at once.

**Cause.** The upgrade adopted any marker of format 1 that matched its path, including those that d081118 had failed to delete.

**Fix.** A marker of format 1 can show that a log is old, but validates none. The first start rejoins under a new incarnation.

**Rejected.** Deleting the replica's other markers during the migration misses those of another user or root, and does not help if the old
copy starts first.

**Cost.** The upgrade from d081118 needs all five replicas or `--trust-disk`, like that from 0.3.0.

**Test.** `MigrationTest.markerOfFormat1ShowsLossButValidatesNothing`.
