# The replay of the log exhausts the heap

**Found by** an independent tester (a model), whose script was lost.

**How it showed.** Three replicas of d081118 with 512 MiB took 160,000 commands/s of 64 seats each. One was killed every 9 s, before its
first snapshot. Its third restart ended with `OutOfMemoryError`, and another start without load did not serve either.

**Cause.** A running replica drops executed instances, but a start loaded all those above the snapshot before it executed any.

**Fix.** The first pass stops storing instances at the instance store's limit, and only verifies the rest. The log is then synced,
`ReplayExecutor` executes it while reading, and the start continues from the resulting snapshot. More frequent snapshots would not
have opened a log that is already too long.

**Cost.** Such a start reads the log three times and saves a snapshot. The feed lacks the commands in that snapshot.

Since 0.6.0, [the executor reads such a log after the start](start-waits-for-long-log.md).

**Rerun.** The same script passed all ten rounds.

**Test.** `HeapLimitTest.replaysLogOfManyTimesTheStoreLimitWithinThatLimit`.
