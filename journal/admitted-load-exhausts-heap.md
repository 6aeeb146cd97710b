# Admitted load ends replicas with OutOfMemoryError

**Found by** independent testers (models), with seven scripts on real processes.

**Cause.** The table had half the heap, the instance store a quarter and the feed an eighth. Nothing counted the state machine, the
snapshots being saved, sent or received, or the results in flight. Each replica admitted by its own table, and a restored table
omitted its unbuilt index.

**Fix.** `HeapBudget` subtracts the fixed parts, [divides the rest](../docs/sizing.md#heap), and rejects a heap that is too small.
Heartbeats carry each table's limit and whether it is full (`TableLimit`). Both are needed: with an estimate for its index, a restored
table had 115 MiB where the peers' had 124. Commands in flight are limited by their largest possible results. Peers share one snapshot
if a second does not fit, and history subscribers share one buffer.

Refusing by the heap's measured use was considered and not built: after the load stops, no collection may come to end the refusals.

**Cost.** The table's limit is about half of what it was. A state machine that declares no result size gets 8 commands per instance.

**Reruns,** once each. The scripts waited for half the heap, so copies of them read the limit from the new metric instead.

| Case | Heap | Result |
|---|---|---|
| Slow laggard at 7 and 3.5 MB/s | 1 GiB | Tables stay at 238 MiB or less; the laggard catches up |
| Pause of 35 s under load | 1 GiB | Catches up at a table of 235 MiB |
| Pause of 40 s | 768 MiB | Installs a snapshot at a table of 123 MiB |
| Restart at the limit, with twice the heap | 768 MiB | All three keep refusing; the peers stay at 124 MiB |
| 6,000 embedded results of 64 KiB | 1 GiB | 2,048 execute, and the rest is refused |
| Small heap | 512 MiB | Refuses at 58 MiB |

What this budget missed is in [memory outside the budget](memory-outside-the-budget.md).

**Tests.** `HeapBudgetTest`, `TableLimitTest`, `BoundedStateTest.laggardsShareOneSnapshotIfTwoDoNotFit`,
`HistoryRecorderTest.stalledSubscribersShareOneBuffer`.
