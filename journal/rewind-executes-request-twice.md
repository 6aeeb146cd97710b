# A refund executes twice after `rewind-backup`

**Found by** an independent tester (a model). A cluster and its client shared a clock that was 170 s fast. After a rewind, the client retried an
old refund when real time reached its ID. It executed again, and undid a later purchase.

**Cause.** The rewind made every request ID valid again whose result had been dropped. Its guard, the age of the file, covered only IDs from
correct clocks.

**Fix.** The deduplication table records, in steps of 256 ms, the times of the IDs that it has dropped or answered as expired (`BucketRanges`).
After a rewind these stay expired. That replaces the guard, and its wait of 70 s.

An old ID from a fast clock cannot be told from a new one with the same time, short of keeping every ID for ever. Earlier formats have no such
record, so every time before their retry window counts as used. `rewind-backup` then refuses, unless the operator confirms with
`--trust-clients` that no such ID will be retried.

**Cost.** When real time passes through a recorded range, new requests get `REQUEST_EXPIRED` too; `rewind-backup` prints the ranges. The applier's
snapshot has format 2.

**Limit.** A file that an earlier build has rewound has lost the evidence. Rewind its source again.

**Tests.** `BackupRewinderTest`, with backups that the builds 9333c9f and d081118 wrote.
