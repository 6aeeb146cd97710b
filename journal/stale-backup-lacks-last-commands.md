# After a restart, `backup --allow-stale` lacks the last commands

**Found by** a developer (a model), who scripted a documented limit of 1.5 s. A replica that restarted without peers did not execute the last commands that it had executed before.
If its wall clock was behind cluster time, it stopped that much earlier, which the manual did not say.

**A wrong guess.** The limit had been put down to announcements that are logged once per second, and a fix had been rejected as one more sync per command.
But those on which a command waits [are logged before it executes](offline-backup-invents-sales.md). The log had all that was needed.

**Cause.** No instance executes before its timestamp. A replica without a cluster time took the earlier of its wall clock and the stored time, which is logged every 400 to 800 ms.

**Fix.** The stored time had been reached before the start, so the time since the start can be added to it. The replica counts half of it, and at most 50 ms per timer check, so that
a jump of its clock executes nothing early. Its wall clock no longer matters until it has a cluster time.

| Rejected | Why |
|---|---|
| Log the time before each execution | One more sync per command. |
| Execute the whole log at once | A command that was stamped ahead would expire holds early. |

**Cost.** None while a quorum runs. The last commands execute up to about 2 s after the start, and a backup before that, or during a long replay, still has only what has executed. It prints that time.

**Tests.** `OfflineExecutionTest.restartWithoutPeersExecutesAllThatHadExecuted`, and `ClockEvidenceTest.jumpAfterRestartWithoutPeersExecutesNothingBeforeItsTimestamp` for the other direction.
The earlier test restarted the replica 3 s after its last command. The simulator requires progress only of a quorum.
