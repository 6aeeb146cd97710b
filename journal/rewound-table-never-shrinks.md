# After `rewind-backup`, the deduplication table stayed full for the whole lead

**Found by** an independent tester (a model). Replicas and clients shared a clock that was a day fast. The rewound backup had a table of 39 MiB,
and the new cluster a limit of 27 MiB. All replicas stayed `OVERLOADED`, and the table did not shrink.

**Cause.** The rewind kept the results of the last retry window. They expire by the times in their request IDs, which were now a day ahead.

**Fix.** The rewind drops the results whose IDs are over a minute ahead, and records their times as expired, so that
[none executes twice](rewind-executes-request-twice.md). It records them with `--trust-clients` too, since the latest requests are the
likeliest to be retried. Up to 1 MiB of such results stay, as they cost less than the refusals below.

**Cost.** A retry of such a request gets `REQUEST_EXPIRED` instead of its result. When real time reaches those IDs, new requests get it too,
for about one retry window; `rewind-backup` prints the range. Without the results, an old ID cannot be told from a new one with the same time.

**Test.** `BackupRewinderTest.manyResultsFromFastClockLeaveTheTableAndTheirRequestsStayExpired`.
