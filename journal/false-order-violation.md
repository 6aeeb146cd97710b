# A false violation of the real-time order

**Found by** `BenchTest`, once, with one generator per region: a command was acknowledged at 54,995 µs, but executed after one that another generator had submitted at 55 ms.

**Cause.** Each generator paired its monotonic clock with a wall clock that was rounded down to milliseconds. Its offsets were thus up to 1 ms too small, by another amount in each generator,
and the checker compared them with the times in the others' request IDs. The 5 µs are well within that error, so the run shows no fault of the replicas.
With a single generator the error cancels. A preemption between the two readings can have added to it, so the reading is now repeated in that case.

**Fix.** A run starts at a whole Unix millisecond (`RunClockTest`). The checker and `BenchTest` are unchanged.
