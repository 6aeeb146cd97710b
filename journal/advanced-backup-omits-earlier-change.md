# `advance-backup --time` omits an earlier purchase

**Found by** testers (models), without any fault. It also rejected the end that `backup-feed` had printed.

**Cause.** It cut the feed by rank, which [is not a time](rank-presented-as-time.md), and both commands rounded down to a millisecond that had only begun.

**Fix.** It reads on until a rank that is complete through the time. Going backwards, `EarlyChanges` selects the changes with timestamps up to it, and their predecessors by key. Cutting at the last such rank instead would have included
unrelated later changes, perhaps the mistake to undo. `backup-feed` stores the exact complete time of its end, so that the bound of 10 s applies only to a replica's directory. Every tool prints complete milliseconds.

**Cost.** Up to 10 s of the feed are in memory.

**Tests.** `FeedBackupsTest.timeSelectsChangesByTimestampTogetherWithTheirPredecessors`, `FeedHistoryTest`. The earlier tests cut only in pauses, where ranks and timestamps agree.
