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

**Still open.** The largest accepted table, an incoming snapshot with its index and a full instance store add up to about 105% of a heap of 4 GiB. That was not run.

**Test.** `HeapBudgetTest.startsWithTableThatEarlierReleaseAdmittedOnSameHeap`.

## An embedded replica refused its own snapshot

**Found by** a developer (a model).

**Symptom.** A process with 400 MiB of heap ran with a state of 150 MiB, and its restart failed: "the maximum heap allows 81 MiB". With the fix, it starts from that directory.

**Cause.** Without `getMaxStateBytes`, the budget assumes a twelfth of the heap. A larger state ran, but the next start applied that assumption to its snapshot.
`trustDataDirectory` refused any snapshot above half of the heap.

**Fix.** Both refuse only a snapshot that is larger than the heap.

**Cost.** After the heap of such a replica was lowered, the start can run out of memory instead of asking for a larger one.

**Test.** `HeapLimitTest.acceptsAnySnapshotWithinTheHeapIfTheStateSizeIsNotDeclared`.
