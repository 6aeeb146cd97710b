# A paused replica extended its limit for slow syncs that had ended

**Found by** a developer (a model), with simulator seed 9502494 on commit 8efb600. A replica was stalled for 7.6 s just after syncs of 0.8 s.
When it resumed, it requested a limit 5.6 s ahead instead of 3 s, although every disk was fast again. No result was wrong, but a rejoin
of that replica in the next seconds would have waited for the longer limit.

**Cause.** The estimate of the sync delay decayed only by the time that `AdmissionController` counts as elapsed, which omits a pause.

**Fix.** The pause is subtracted from the estimate, both for the limit and at the next update (`ClusterLoad.computeCurrentSyncDelayMicros`).

**Failed fix.** With a decay only in the update, the seed failed as before: the limit is requested earlier in the same step.

**Cost.** If the disks are still slow after a pause, the first limit can be too short and need another request. In 48 simulated pauses of 2 or 4 s among syncs of 1 or 2 s,
the share of the following commands that executed within ten syncs was 83% with and without the fix.

**Test.** `SlowDiskTest.replicaExtendsNoLimitForSlowSyncsThatEndedDuringItsPause`. It failed in 40 of 40 schedules before the fix, and in none after it. Not run on processes.
