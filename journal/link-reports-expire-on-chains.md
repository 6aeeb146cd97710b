# Link reports expire on a chain

**Found by** a developer (a model), in simulator traces of [long routes](long-routes.md). About 2 s after the links were cut, the ends of a chain of five
fell back to their cut direct link for up to 150 ms. That lost the requests or replies of their recovery ballots.

**Cause.** A change of a link's state is flooded at once, but each forwarder held a periodic report until its own next one, for up to 500 ms.
Over four hops, the first periodic report after a flood could arrive later than the expiry of 1.5 s.

**Fix.** A forwarder sends a newer report in its next tick to the replicas whose link from the author is down.

**Cost.** While links are cut, a link carries up to n−2 further frames of reports per 500 ms, of about 280 bytes with five replicas.

**Test.** `RoutingTest.reportsDoNotExpireOnAChain`; four of its five cases failed before.
