# A long poll failed beside one paused replica

**Found by** a tester (a model). With an idle feed, `waitMs` of 20,000 and the first replica paused, Node.js and Python raised `UnavailableError` after 30 s.

**Cause.** A call lasts its timeout plus one wait, but each attempt asked for the whole wait again. The same happened when a replica failed late in the wait.

**Fix.** A later attempt asks only for the rest of the wait. A longer deadline was the alternative, but would add one wait per silent replica. Java's stream has heartbeats instead.
The next poll returned to the paused replica after its suspicion of 5 s, and lost another wait. Long polls now prefer the replicas whose last attempt succeeded.
The first version read the caller's query again for each attempt, so a reused object gave another filter's page. A reviewer (a model) found that; the query is now read once.

**Cost.** A consumer can stay on a more distant replica, as in Java. A paused replica looks like an idle feed until the wait ends, so `waitMs` bounds the time to fail over.

**Tests.** `test_hedge_of_a_long_poll_does_not_repeat_its_wait`, `test_long_poll_avoids_a_silent_replica_beyond_its_suspicion`, and their twins in `failover.test.ts`. Earlier tests had no wait above the timeout.
