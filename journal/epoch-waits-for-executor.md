# A replica entered an epoch only after executing the previous one

**Found by** an independent tester (a model), and by the developer (a model) who [moved long logs to the background](start-waits-for-long-log.md).

- The capacity changed while one of three replicas executed a long log. It stayed in the old epoch, and when another was killed, commands were refused for 19 s.
- After a crash between a change and the next checkpoint, the whole log was executed before the ports opened. After a power loss of all, every replica waited for that.

**Cause.** A replica [must not leave its epoch](epoch-change-discards-state.md) without a final state that its files determine, and only the executor could tell whether they do.

| Option | Verdict |
|---|---|
| Refuse the change while a voter is behind | One slow member would block its own replacement, and a restart just after the check has the same effect. Not built. |
| A checkpoint at each change | It takes as long as the state is large, and a laggard cannot write it. The window would only shrink. Not built. |
| Enter without the state, and adopt it when the executor reports it | The gap stops the decided watermark, which a rejoin after a power loss needs. Not built. |
| **Enter if the executor is certain to reach the state** | Chosen. For the new epoch, that is a replica that restores a snapshot at its start. |

**Fix.** If every instance is decided up to the end, and up to the highest timestamp and dependency of any committed one, nothing can block the execution (`InstanceStore.canExecuteThrough`).
That takes one running maximum, instead of a second dependency graph. A notified replica whose executor is over 2.5 s behind then logs its announcements, queues all instances and the start of the next epoch for the executor, and leaves.
A shorter lag is awaited as before, since clients may still get those results.

A start does the same at each `EpochStarted` record (`ReplicaCore.continueReplay`). There it also accepts the record's word that the files determine the state. No format or message changes, so both cluster versions have the fix.

**The first version had a bug,** which a reviewer (a model) found by reading, and then showed on processes. It reused a check that exempts the second after the truncation point, for the instances that a peer's snapshot reflects. That also exempted the first second
of every later epoch. An undecided instance there stopped the executor at each start. 1,800 seeds had passed. The condition now uses the decided watermark (`undecidedInstanceInTheFirstSecondOfAnEpochLeavesItsFinalStateUndetermined`).

**Memory.** The queued instances of the old epoch count towards the new epoch's instance store until the executor has passed them. A start first drops all that the executor can read from the log.

**What still waits.** If a committed instance depends on an undecided timestamp, only the execution shows whether it matters, and the replica waits as before. At a start, that also needs a record which denies the state.
`ReplayExecutor` stays for that case. An epoch also cannot retire until f+1 members have executed it, so a crash in the second before that can still wait for a restore.

**Cost.** One maximum per commit. Until its executor has reached the new epoch, the replica reports the progress that it had when it left.

**On processes,** the tester's case executed 10 of 10 commands beside the killed replica, instead of none.
After a power loss of all three during that execution, a peer sold a seat after 23 s, on a busy machine. The laggard served after 89 s from its own log of two epochs, with every sale and the same feed.

**Why no check found it.** A simulated start takes no time, and the sweep requires progress only after the faults and slow restores have ended. It now counts `STARTED_BEFORE_EXECUTION`,
and at each such start, an offline backup must reach the new epoch from the files alone.

**Tests.** `EpochChangeTest.restoringMemberCompletesAQuorumAfterAChange` and `EpochReplayTest.logOfTwoEpochsDoesNotDelayTheStart` failed before.
`restoringMemberKeepsItsStateThroughTwoChanges` and `LongLogStartTest.peersServeBeforeTheLogHasExecuted` add two changes in a row, and a power loss with long logs in both epochs.
`FailedFeedDiskTest` required that a replica without any feed cannot start on a log of two epochs. It now requires that it starts, and keeps that log.
