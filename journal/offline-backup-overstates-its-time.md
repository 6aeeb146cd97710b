# An offline backup lacked commands before its printed time

**Found by** a developer (a model) by reading, and an independent tester (a model) on real processes.

**Cause.** `OfflineExecutor` returned the timestamp through which every instance was decided. A decided instance can depend on a later, undecided one,
and is then omitted. The backup claimed to have it, and its feed cursor skipped it.

**Fix.** The time also precedes the first instance that did not execute whole. **Cost:** none.

**Test.** `OfflineExecutorTest.watermarkPrecedesDecidedInstanceThatWaitsForLaterUndecidedOne`.
