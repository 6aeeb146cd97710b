# A backlog of multi-seat commands exhausts the heap at every start

**Found by** an independent tester (a model). All five replicas, with heaps of 512 MiB, were killed under 10,000 uncontended holds of 64 seats per second.
Four then ran out of heap at each of three starts. A pause of 25 s ended one in one of three runs.

**Cause.** Without contention there is no lookahead, and the executor searched the edges of every small batch as soon as it was committed. That indexed all keys of
the backlog, at about 40 bytes for a key that the budget counts as one. The existing guard counted commands, not keys.

**Fix.** While over 400,000 keys are pending, an instance is searched only once it is the earliest, or another waits for it. The decoded keys that votes compare had the
same fault: they stayed until their instance was truncated, and are now dropped after 2 s.

**Cost.** The executor decodes each batch once more. Behind such a backlog, only the replica's own commands overtake an undecided instance.

**What remains,** by reading the code. With a `max_batch_commands` far below the default, votes use an index that lasts until truncation.

**Tests.** `DependencyGraphTest` and `ConflictFinderTest`.
