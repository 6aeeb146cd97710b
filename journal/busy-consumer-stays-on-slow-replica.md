# A feed consumer that worked between polls never left a slow replica

**Found by** an independent tester (a model).

**How it showed.** A consumer read 20,000 commands/s and spent 500 ms after each poll. Its link to the first replica then carried half of
the feed. It stayed there beside four healthy links, fell 22 s behind and ended with `CursorExpiredException`.

**Cause.** `FeedSubscription` compared the lag with its limit only when a poll found no cursor in the queue, and this consumer always found one.

**Fix.** A poll that returns changes also compares the arrival time of the last one with the lag deadline. It then starts the call to the
next replica before it returns. Arrival times exclude the time for which the queue was full, so a slow consumer does not count against the replica.

**Tests.** `FeedSubscriptionTest.failsOverFromReplicaWhoseCursorAdvancesSlowerThanRealTime` and `failsOverFromReplicaWithConstantLag`,
with 300 ms between polls.
