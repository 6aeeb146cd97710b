# A full laggard neither pulls nor fetches a snapshot

**Found by** a developer (a model), with simulator seed 6006319. A restarted replica with a full backlog requested nothing for 5 s, on healthy links.

**Cause.** It ignored more than f peers, so `BacklogLimit` allowed no pull. One other peer still retained what it lacked, so `CatchUp` chose that
peer and started no snapshot transfer. The pull was never sent, so it never failed either.

**Fix.** While no pull is allowed, no peer counts as a source for one.

**Cost.** None.

**Test.** `BoundedStateTest.fullLaggardFetchesSnapshotAlthoughOnePeerRetainsItsInstances`. The seed passes with the fix.

Seeds 8005440 and 8010547 failed `CONVERGENCE` at 1130776 for the same reason. In both, a laggard restarted just after it had installed a snapshot, whose source
still retained the following instances. With only this fix applied to that commit, both keep their schedule until the laggard requests another snapshot, and pass.
