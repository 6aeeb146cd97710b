# Three leads on memory

Each is shown by its test only, and was not run on real processes.

| Lead | Cause | Fix | Test |
|---|---|---|---|
| Heartbeats queue behind a hung disk | The queue limit stops inputs, but timers add outputs | After 40 s of one sync, messages are dropped. Each output also counts 1 KiB. | `LogStageTest.queuesNoFurtherMessagesBehindHungSync` |
| An embedded replica never reports its failure, as an independent tester (a model) saw once | The handler logged first, which ran out of memory | It frees a reserve of 4 MiB, and stops the replica in a `finally` block | `HeapLimitTest.terminatesAlthoughLoggingTheFailureRunsOutOfMemory` |
| A laggard that gets no heartbeats stores every proposal | Only heartbeats said that a peer had truncated what it lacks | A full replica also ignores the peers whose heartbeats it does not hear | `BoundedStateTest.boundsLaggardThatReceivesNoHeartbeats` |
