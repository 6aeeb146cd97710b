# `backup --data-dir` invents sales

**Found by** an independent tester (a model). Two replicas were fetching a snapshot when the other three disks were lost. In their merged backup, 14 seats were
sold to a client whose commands had all failed, and a refund that had failed undid a sale.

**Cause.** `OfflineExecutor` took every unknown or undecided instance as Nop. It had to: a replica executed on announcements that it had not logged,
so an acknowledged command looked like one with a missing predecessor. The test checked only that nothing executed was missing.

**Fix.** A replica logs the announcements on which a committed instance waits, before it executes it. Offline, a command executes only if the logs
determine its predecessors. `BlockedKeys` selects what a coordinator may have executed early; the live filter could miss some through other hash collisions.

**Cost.** A command that is committed before an idle peer's announcement arrives waits for one more fsync. The backup omits later commands that
are committed but undetermined, even if a lost replica acknowledged them.

**Limit.** Earlier releases did not log all announcements. In their logs a gap counts as unused, unless a logged proposal names an instance at its end. A tester showed
invented sales through that, so it now ends after 1 s for d081118, which logged longer ones. For 0.3.0 no fix is possible: an idle peer and a missed one leave the same log.

**A failed version.** Blocking on all keys of the coordinator's own earlier instances omitted an acknowledged command, since part of those had executed early too.

**A regression,** found by another independent tester (a model): up to 120 acknowledged purchases were missing after staggered kills. The whole log
looks like a backlog, so the graph deferred instances behind an undecided one. All that remain are now searched.

**Test.** `OfflineExecutionTest` now also compares every offline state with the final order. Eight cases failed before.
