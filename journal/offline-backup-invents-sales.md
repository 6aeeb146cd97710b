# `backup --data-dir` invents sales

**Found by** an independent tester (a model). Two replicas were fetching a snapshot when the other three disks were lost. In their merged backup, 14 seats were
sold to a client whose commands had all failed, and a refund that had failed undid a sale.

**Cause.** `OfflineExecutor` took every unknown or undecided instance as Nop. It had to: a replica executed on announcements that it had not logged,
so an acknowledged command looked like one with a missing predecessor. The test checked only that nothing executed was missing.

**Fix.** A replica logs the announcements on which a committed instance waits, before it executes it. Offline, a command executes only if the logs
determine its predecessors. `BlockedKeys` selects what a coordinator may have executed early; the live filter could miss some through other hash collisions.

**Cost.** A command that is committed before an idle peer's announcement arrives waits for one more fsync. The backup omits later commands that
are committed but undetermined, even if a lost replica acknowledged them.

**Logs of earlier releases** lack up to 1 s of announcements, so an idle peer and a missed one leave the same log. Two versions took such a gap as unused, and a tester
showed invented sales. The second had no limit for 0.3.0, in the mistaken belief that it logged no announcements. Now:

| Evidence | The commands behind the gap |
|---|---|
| The gap is over 1 s long before them | Were not acknowledged, and are omitted. |
| Otherwise | Are omitted with exit code 1. `--assume-idle-peers` executes and lists them. Without that option, a sale in the last second could not be recovered. |

A quorum of directories is no evidence, since the runbook asks for old copies too. A coordinator's own log is none for the same reason, and d081118 sent proposals
before it synced them. Neither release logs a clean stop. The cost is that exit code for most incomplete sets of old directories that stopped under load.
With one to three directories of either release, up to 74 acknowledged sales were missing, always with exit code 1, and the option listed and recovered each.

**Three old copies.** A third version executed those commands without the option if every replica's directory was given, and a majority had reached them.
An independent tester (a model) got an invented sale from it with exit code 0, on both releases: three directories were old copies, one taken with an instance in flight.
The files cannot show that. In `OfflineExecutionTest.threeOldCopiesOfEarlierReleaseCanEqualIntactLogsOfAnotherHistory`, two runs leave equal records in all five logs.
In one, the logs are intact and the command executed first. In the other, three are copies and it executed second.

So that rule is deleted, and only the operator can state the assumption. The existing option does: if a majority of the replicas have an intact directory, every committed instance
is in one of them, and the remaining gaps are unused. The error message says so. An operator who passes the option with three old copies can still get that sale, with its request and seats listed.

The cost is exit code 1 and a second run for some intact sets. These are all five directories of processes with the five-region delays, and 30 clients that held and purchased on all replicas:

| Stop | Exit code 1 with 0.3.0 | With d081118 | Omitted commands | Acknowledged sales among them |
|---|---|---|---|---|
| SIGTERM after 2 s without load | 0 of 3 | 0 of 3 | 0 | 0 |
| SIGTERM under load | 3 of 3 | 3 of 3 | 1 to 15 | 1 to 10 |
| SIGKILL under load | 0 of 2 | 0 of 3 | 0 | 0 |

Before, all 17 exited with 0. With the option they do now, with the same export as before, which has every acknowledged sale. The load kept every coordinator proposing until the SIGKILL.
An idle or crashed one leaves a gap. Logs of release 0.4.0 are not affected, and neither is a start from the old directories.

Requiring every directory to reach the command was tried first, and not kept. After five replicas of 0.3.0 were killed 0.3 s apart, it omitted 25 of 444 acknowledged sales, with exit code 1.

**A failed version.** Blocking on all keys of the coordinator's own earlier instances omitted an acknowledged command, since part of those had executed early too.

**A regression,** found by another independent tester (a model): up to 120 acknowledged purchases were missing after staggered kills. The whole log
looks like a backlog, so the graph deferred instances behind an undecided one. All that remain are now searched.

**Test.** `OfflineExecutionTest` now also compares every offline state with the final order. Eight cases failed before, and so did `threeOldCopiesOfEarlierReleaseOmitNoPredecessor`. `OfflineExecutorTest` has the rules for earlier releases, and `OfflineBackupTest` a directory of 0.3.0.
