# The warm-up exhausted a small heap

**Found by** an independent tester (a model). A replica with `-Xmx252m` and `warmup_ms = 75000` ended with `OutOfMemoryError` in 2 of 2 restarts.

**Cause.** The three disposable replicas run in the same process, and each sized its feed and history by the whole heap. The budget had no share for them.

**Fix.** Their feeds retain 1 MiB. Before each cluster and round, the warm-up requires that the rest fits into the real replica's spare heap, and otherwise ends.

**Cost.** A replica with a small or well-used heap gets no warm-up, so its first seconds of load are slow.

**Test.** `WarmupDiskTest.startsNoReplicaWithoutSpareHeap` and `endsWhenTheRealReplicaNeedsItsHeap`. In the tester's script, a replica with 252 MiB
now skips the warm-up, and one with 768 MiB completes it.
