# A newcomer with a small heap stopped the sales

**Found by** a tester (a model), as a lead; reproduced on processes.

**Symptom.** A replica with 1 GiB and a catalog of 56 MiB got a newcomer with 400 MiB. Once that voted, the catalog's limit was 48 MiB, and the cluster refused every new cart.

**Cause.** The smallest heap of the voters sets the limits. A replica objects to a change that leaves it too little room, but compared that with its own earlier limit, which a promotion does not change.
Only a table that was far above the newcomer's limit kept it from catching up.

**Fix.** For its promotion, a learner compares with the voters' limit. So it objects if the catalog or the table exceeds its own, and `status` says so. It objects to no other change for that reason, so it can be removed.

**Cost.** Beside a full catalog, a replacement with a slightly smaller heap does not vote until it is restarted with a larger one. A heap that suffices at the promotion still lowers the limit for later peaks.

**Why the simulator missed it.** All its replicas had the same, unlimited table.

**Test.** `EpochChangeTest.newcomerWhoseHeapWouldStopTheClusterStaysALearner`.
