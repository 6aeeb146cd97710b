# A full deduplication table refused backups

**Found by** a developer (a model), from the code.

**Cause.** A backup waits for a barrier command, which admission refused like any other. That can last for most of a retry window.

**Fix.** The barrier's request ID has expired, so it takes no entry. It is admitted if the table is the only reason to refuse. Clients of the seat service
cannot send one, because it has no key.

Reads are still refused with `OVERLOADED`: each stores its result in the table, and an explicit refusal keeps the promise.

**Test.** `TableLimitTest.barrierOfABackupExecutesWhileTheTableIsFull`.
