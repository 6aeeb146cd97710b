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
| Every replica's directory is given, and a majority had all its votes when it reached them | Execute: a committed instance would be in one of the logs. |
| Otherwise | Are omitted with exit code 1. `--assume-idle-peers` executes and lists them. Without that option, a sale in the last second could not be recovered. |

A quorum of directories is no evidence, since the runbook asks for old copies too. A coordinator's own log is none for the same reason, and d081118 sent proposals
before it synced them. Neither release logs a clean stop. The cost is that exit code for most incomplete sets of old directories that stopped under load.
The second row is wrong only if three disks were rolled back, one of them to a moment at which the missing instance was in flight.

Five processes of each release were stopped, killed at once and killed in turn, under load. All five directories always gave every acknowledged sale with exit code 0.
One to three lacked up to 74, always with exit code 1, and the option listed and recovered each.

**Open: three old copies.** An independent tester (a model) showed the exception of the second row on both releases: a sale was invented with exit code 0.
The files cannot show it. In `OfflineExecutionTest.threeOldCopiesOfEarlierReleaseCanEqualIntactLogsOfAnotherHistory`, two runs leave equal records in all five logs.
In one, the logs are intact and the command executed first. In the other, three are copies and it executed second. Any rule that omits it from the second omits it from the first.

An attempt required every directory, not a majority, to reach the command. It reported the tester's commands as undetermined. But after five replicas of 0.3.0 were killed
0.3 s apart, their intact directories lacked 25 of 444 acknowledged sales, with exit code 1. It was not kept.
`threeOldCopiesOfEarlierReleaseOmitNoPredecessor` is expected to fail. Logs of release 0.4.0 are not affected.

**A failed version.** Blocking on all keys of the coordinator's own earlier instances omitted an acknowledged command, since part of those had executed early too.

**A regression,** found by another independent tester (a model): up to 120 acknowledged purchases were missing after staggered kills. The whole log
looks like a backlog, so the graph deferred instances behind an undecided one. All that remain are now searched.

**Test.** `OfflineExecutionTest` now also compares every offline state with the final order. Eight cases failed before. `OfflineExecutorTest` has the rules for earlier releases, and `OfflineBackupTest` a directory of 0.3.0.
