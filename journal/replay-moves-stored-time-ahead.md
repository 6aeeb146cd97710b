# The replay of a long log could move the stored time ahead

**Found by** a model's review of the code.

**Cause.** `ReplayExecutor` executed up to 1.5 s before the decided watermark, since no abstention reaches further ahead. But only the limit
bounds a recovery ballot, and after very slow syncs it leads by up to 43 s. The watermark of the resulting snapshot becomes the stored time, which
peers adopt, so holds would expire early. No result of a logged command depends on this.

**How it showed.** Only on a constructed log, where the stored time moved 41.5 s ahead. In the simulator, syncs of 10 s gave limits 42 s ahead.
The decided watermark led by at most 0.41 s, also when one monotonic clock then jumped by 12 s.

**Fix.** The replay also stops at the last stored time of the log. A log without a limit of this release has no such time, and keeps the
previous rule. The simulator now runs this replay.

**Test.** `HeapLimitTest.replayExecutesNothingAfterTheStoredTime`.

**Not changed.** In those scripts, the replica whose clock had jumped proposed up to 12.5 s ahead, and did not serve 6 s later. Its peers did.
