# Ownership queries made readers stale, and a hung disk silenced the feed

**Found by** testers (models), on 0.5.0.

**Symptom.** With 48 concurrent ownership queries on a voter, its reader fell 15 s behind. With a hung feed disk, four queries stopped all answers of that replica's feed, also for changes in memory.

**Cause.** Queries, consumers, streams to replicas and the timer shared four threads and one queue. A query scans all segments in one task, and nothing had a timeout.

**Options.**

| Option | Verdict |
|---|---|
| Only a thread for the replicas' streams | A peer that fills a gap reads files too, and would block the live readers. |
| A pool for memory and one for files | Filters, parallel pages and expiry notices read files for recent cursors too. |
| **A pool per kind of caller, which replaces blocked threads** | Chosen for replicas and consumers. A task counts as blocked after 0.5 s. After 10 s, cursors that need the disk get 503, so that no further threads are lost. |
| The same for ownership | Its scans are slow by nature, so the pool would grow to 64 busy threads. It has two, and its own limit of 64 requests. |

**Cost.** Up to seven more threads. Ownership queries have two threads instead of four. A request gets 429 after 10 s in a queue, and 503 after 60 s in a read. A stream whose own read hangs ends through [the timeout of reads](unreadable-feed-files.md), as `FeedThreadsTest.streamWhoseOwnReadHangsEnds` shows.

**Why the checkers missed it.** No test ran queries beside a reader, and none blocked a read of the feed.

**Tests.** `FeedThreadsTest`.
