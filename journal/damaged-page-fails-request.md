# A damaged page of the feed failed a request although peers had it

**Found by** a developer (a model), who listed it as a limit.

**Symptom.** The read that found a damaged page in an old segment got 503, as did all others until the peers' next reports, about a second later.

**Cause.** Only the periodic filler replaced the page.

**Fix.** If a peer offers the rank, the read asks for the reports at once. It and other reads of that page wait up to 2 s for the copy.
Reading from the peer directly would also work with a read-only disk, but needs a second path with its own limits. Reading all segments periodically would only make the case rarer.

**Cost.** If the copy fails, the 503 comes up to 2 s later. Damage is still found only when it is read.

**Test.** `ChangeFeedTest.readThatFindsDamageIsAnsweredWithThePeersCopy`. The earlier test connected the peer only after the failed read.
