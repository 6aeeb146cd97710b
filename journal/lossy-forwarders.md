# Routes stayed on lossy and slow links

**Found by** an independent tester (a model): two replicas kept relaying through one that lost 60% of its packets, beside a healthy one.
An answer took 6.3 s once. The simulator hid this, since it stopped all faulty replicas whenever the quorum needed a forwarder.

**Cause.** A link was either silent or perfect, and a working route was replaced only by one with fewer hops.

**Fix.** Numbered probes give each link a [cost](../docs/transport.md#relaying) for loss, queueing and a recent outage, and a source takes the
cheapest route. Lossy direct links had the same problem, and are avoided too. With 100 ms per lost probe, two reports a second noticed loss
too slowly; one lost probe now starts the frequent probes.

**Result.** In a rerun of the tester's script on reserved cores, the route left the lossy forwarder, all 720 batches executed, and the slowest
took 1.7 s. [Long routes](long-routes.md) has the simulator's figures.

**Cost.** 40 probes of 14 bytes a second per link while any link is impaired. A queue of about 350 ms on one link can start relaying.

**Tests.** `RoutingTest.routeLeavesALossyForwarder` and the three tests after it fail without the fix.
