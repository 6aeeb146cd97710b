# A paused replica extends its limit for slow syncs that have ended (open)

**Found by** a developer (a model), with simulator seed 9502494 on commit 8efb600. A replica was stalled for 7.6 s just after syncs of 0.8 s.
When it resumed, it requested a limit 5.6 s ahead instead of 3 s, although every disk was fast again.

**Cause,** by reading. The estimate of the sync delay decays only by the time that `AdmissionController` counts as elapsed, which omits a pause.

**Effect.** No result is wrong. If that replica loses its disk or reboots in the next seconds, its rejoin waits for the longer limit.

**Untried fix.** Let the estimate decay by the whole time of the pause.

**Test.** `SlowDiskTest.replicaExtendsNoLimitForSlowSyncsThatEndedDuringItsPause` is expected to fail.
