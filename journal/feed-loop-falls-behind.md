# The documented feed loop fell behind and lost its cursor

**Found by** two independent testers (models). With a transaction of 50 ms per poll at 300 commands/s, the consumer lagged by 88 s. After two
rolling restarts its cursor had expired, and 22 s of commands were unreadable.

**Cause.** `pollChanges` returned the changes up to the next cursor only, and a replica sends more than 20 cursors per second.

**Fix.** It returns everything up to the last cursor that has arrived. The first result of a subscription without a cursor still has no
commands; a third tester found that the first version of the fix had broken that.

**Cost.** One `Changes` can hold the 4 MiB that are read ahead.

**Test.** `FeedSubscriptionTest.slowConsumerGetsAllQueuedChangesInOnePoll` and `firstResultWithoutACursorHasOnlyTheFirstBatch`.
