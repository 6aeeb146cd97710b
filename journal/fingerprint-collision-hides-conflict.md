# Another command under a used request ID gets `OK`

**Found by** an independent tester (a model), who searched about 100,000 holds for two with one fingerprint. Under one request ID, the second got
the first one's `OK`, and its seat stayed free.

**Cause.** The deduplication table compared a 32-bit hash of the command.

**Fix.** The fingerprint has 64 bits, and is salted with the request ID. Without the salt, one value of the owner zeroes a factor of the hash,
which then ignores the seat. Chunks of the earlier format stay as they are until they expire, and are compared in 32 bits.

**Cost.** 4 more bytes per command in the retry window, in memory, snapshots and backups: 96 MB at 400,000 commands/s.

**Limits.** The hash is not cryptographic: a client that searches for a collision under its own ID can still deceive itself. Storing whole
commands instead would add about 10 more bytes per entry.

**A regression,** shown by another independent tester (a model). After the upgrade, one replica had an entry from its snapshot, and the others from a replay.
They answered a colliding command differently, which stopped a replica. The entry of a command that an earlier release logged now has 32 bits everywhere.

**Tests.** `CommandApplierTest.detectsConflictWhoseFingerprintCollidesIn32Bits` and `answersRetriesFromSnapshotOfVersionOneAndAddsEntriesToItsBucket`.
