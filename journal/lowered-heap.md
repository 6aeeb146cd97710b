# A restart with a smaller heap ran out of memory

**Found by** a developer (a model), by listing what can hold heap.

**Cause.** Admission bounds the deduplication table by the smallest heap that the cluster knows. The commands from before a heap was
lowered still reached that replica, by pulls and from its own snapshot and log. Only a peer's snapshot was checked.

**Fix.** A replica pulls nothing while its table or the source's is far above its limit, and waits for a snapshot that fits. A start
checks the snapshot's size before it reads it, and the table while it executes its own log. Either ends the start with a request for a larger `-Xmx`.

**Rejected.** Dropping the table would execute retries twice. Dropping the snapshot would make an intact disk count as lost. Checking
the table at all times could stop every replica at once.

**Cost.** A directory whose table is over 1.5 times the limit needs the larger heap once more, even if it might have fitted.
A short log is executed after the first heartbeats, so the peers may apply the low limit until the replica returns.

**Tests.** `TableLimitTest.replicaPullsNoCommandsFarAboveItsLimit`, and the three tests of a table or snapshot that does not fit in `HeapLimitTest`.

## The refusal stopped an upgrade

An independent tester (a model) upgraded from d081118 with an unchanged heap and a table of 1.8 times the new limit. All five replicas migrated their directories and
then refused to start, although the table fitted. The refusal now starts at 3 times the limit, above the half of the heap that earlier releases allowed on the default heap
(`HeapBudgetTest.startsWithTableThatEarlierReleaseAdmittedOnSameHeap`). In return, a table just below that may exhaust the heap instead of being refused; that was not measured.

The same tester showed that an idle replica keeps an expired table in its snapshot. The remedy in docs/sizing.md now includes the read that causes a new one.

## A multiple of the limit fitted no heap size

**Found by** a developer (a model).

**Symptom.** Three times the limit was too much on a large heap: by the budget's arithmetic, it is more than the whole heap of 32 GiB. It was too little on a small one.
With 3,000,000 seats and 700 MiB, a replica refused a table of 272 MiB, although earlier releases admit 350 MiB there.

**Fix.** A start accepts a table of up to 9/16 of the heap: the half that earlier releases allowed, plus an eighth of that for commands in flight (`StoredLimits`).

**Rerun.** One replica started with that table on 512 MiB, and refused it on 450 MiB.

**Cost.** From about 1.5 GiB, some tables that were accepted and may have fitted need the larger heap once more.

**Test.** `HeapBudgetTest.startsWithTableThatEarlierReleaseAdmittedOnSameHeap`.

## An oversized table, a snapshot and a full backlog did not fit

**Found by** a developer (a model), by arithmetic: on 4 GiB, the largest accepted table (2,304 MiB), an incoming table with its index (1,088), the instances (841) and the fixed part (64) are 105%.

**Cause.** The index does not belong in that sum, since it is built only after the old table has been dropped. But the seats do, which gives 103%, and the rest can coincide.
A laggard executes nothing, so the table from its directory does not expire, while its peers' tables do and they admit commands again. A script showed it, at a small scale.

**Fix.** The excess of an oversized table is subtracted from the laggard's backlog limit, down to an eighth of that limit (`HeapBudget.computeMaxBacklogBytes`).
The sum is then 88%. The limits of admission and of a start are unchanged. Not run on processes.

**Cost.** Such a laggard stops voting sooner, at 88 instead of 701 MiB in the worst case, and needs a faster link to finish a transfer under load.

**Tests.** `OversizedTableTest.excessOfTheTableCountsTowardsTheBacklogLimit` fails without the fix. `HeapBudgetTest.largestStoredTableFitsBesideASnapshotAndAFullBacklog` has the sum.

**Since then,** snapshots are transferred from file to file, so a laggard no longer holds two tables. A backlog that is already in the log is loaded as before.

## The refusals and the exit stay

A table above a lowered limit makes all replicas refuse commands for up to one retry window. The commit "Experiment: ignore the limit of a peer for which the table is oversized" removes those refusals.
But in simulation, under a load above the new limit, that peer was still `CATCHING_UP` after 130 s. So a bounded wait became a lasting loss of one replica.
Ignoring the limit for only one window would help after a load that has ended, and otherwise double the wait; that was not built.

A start whose own table or catalog exceeds the heap cannot succeed without dropping results that retries still need, or sold carts. It exits, and asks for a larger heap.

**Test.** `TableLimitTest.peersServeWhileTheirTableExceedsALoweredLimit` is expected to fail.

## An embedded replica refused its own snapshot

**Found by** a developer (a model).

**Symptom.** A process with 400 MiB of heap ran with a state of 150 MiB, and its restart failed: "the maximum heap allows 81 MiB". With the fix, it starts from that directory.

**Cause.** Without `getMaxStateBytes`, the budget assumes a twelfth of the heap. A larger state ran, but the next start applied that assumption to its snapshot.
`trustDataDirectory` refused any snapshot above half of the heap.

**Fix.** Both refuse only a snapshot that is larger than the heap.

**Cost.** After the heap of such a replica was lowered, the start can run out of memory instead of asking for a larger one.

**Test.** `HeapLimitTest.acceptsAnySnapshotWithinTheHeapIfTheStateSizeIsNotDeclared`.
