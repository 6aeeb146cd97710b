# An owner query wakes a thread for each segment

**Found by** a developer (a model), comparing reads with 0.5.0.

**Symptom.** On busy cores, a query for a seat's owner took a median of 5 to 13 ms instead of 1 to 2.4, and up to 650 ms.

**Cause.** So that a hung disk cannot take the threads that serve the feed from memory, `ReadTimeout` runs each read on another thread.
A query searches every segment back to the seat's last change, and each search had one or two hand-offs. Their cost grew with the history.

**Fix.** One hand-off searches adjacent segments until one has a candidate, or for 20 ms, which is far below the read timeout. Filtered streams skip forward in the same way.
A fixed number of segments per hand-off was rejected: on a slow disk, 64 searches would exceed the timeout and mark the disk as hung.

With 20 million commands on a busy machine, the medians of three alternating runs were 1.8, 1.7 and 2.0 ms, against 2.4, 2.5 and 2.2. The symptom's 5 to 13 ms did not recur in them.

**Test.** `ChangeFeedTest.oneSearchPassesTheSegmentsWithoutACandidate`. No test counted hand-offs, and on idle cores they cost little.
