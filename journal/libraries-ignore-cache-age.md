# Node.js and Python understated the age of a cached read

**Found by** a tester (a model). Behind the shipped nginx, an event or map was over 500 ms older than its `stalenessMs`.

**Cause.** The manual tells HTTP clients to add a cache's `Age`, and the live page does, but the libraries returned the replica's number.

**Fix.** Both add `Age` to every stale read. Computing the age from `asOfMs` would depend on the client's clock. Java uses gRPC, which is not cached.

**Cost.** nginx's `Age` is an upper bound, so a hit can be up to 1 s fresher than it states.

**Tests.** `test_adds_the_age_in_a_cache_to_staleness_ms`, and its twin in `failover.test.ts`. The proxy tests used only curl and the Java client.
