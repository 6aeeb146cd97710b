# One account for the memory that clients can fill

**Found by** testers (models), on 0.5.0. It replaces the gate of [the first design](catalog-memory.md).

## Symptoms and causes

Three gates each estimated a part of the heap from their own counts, and the catalog shared one limit with the request IDs. All replicas execute the same commands, so they failed together.

| Trigger | Effect | Cause |
|---|---|---|
| 640 holds in flight, or blocks | All crashed, again at each start | Nothing reserved a command's growth. One hold allocated a search tree of 2 MiB |
| The purchases of a full catalog | All refused everything, also `archive` | Purchases allocate counts and index pages, and the log refused from its limit on |
| Freed cells, forgotten holds | The same | The gate subtracted free cells, the log did not, and no pool or table ever shrank |
| One restart | The same, or a crash at each start | A restore applied all images before the old deltas, and decoded the channels of events that it later found archived |
| Archiving | Made no room for 48 hours | [The carts' retention](exchanged-cart-is-sold-again.md), and a sweep of one hour |
| A table full of large results | No restart on 32 GiB | The result log was read whole, and copied |
| A retry over HTTP in a full catalog | Never got its result | Only streams can mark a retry |
| `capacity` | Stopped all sales, and refused the change that helped | Its check used the whole limit, and the old reserve |

## Options

| Option | Verdict |
|---|---|
| Fail a command at execution, by a size in the replicated state | Commands without a common key execute in different orders, so each hold would need the catalog's key. |
| Refuse by a purely logical size | Equal on all replicas, but safe only at the hash tables' lowest load: by arithmetic a fifth more, which 500 million seats lack. |
| Count free cells as free, without returning them | What the old gate did. Events and channels cannot use them. |
| Drop dead carts during a restore, by the watermark | Misses sold carts and long holds, and offline tools have no watermark. |
| Two passes over the checkpoint | Doubles the reading of 5 GB. |
| **Records by their logical size, hash tables by their real one, and return what is freed** | Chosen. A refusal changes no result, so replicas need only be close. |

## The design

- `CatalogSize` charges an event as if it were sold out, and a held cart with its purchase. Only five operations can raise it.
- `MemoryAccount` reserves `GrowthBounds` and the largest result before a proposal, and keeps the growth of an unknown outcome until the watermark has passed it.
  Each replica has an equal part of the free memory, at most a quarter of the table's limit in all. Marked retries get 1/32 more.
- A command that does not fit is looked up in the table, without a proposal.
- The log counts at most 3/4 of its limit for the state. So no catalog stops it, not even one from 0.5.0 or a larger heap.
- `CartCompactor` moves carts out of the last pages once 1/32 of the cells are free. Index segments and hold tables shrink. Beyond the reserve, a sweep takes 10 s, or 5 s per million carts.
- Search trees have a leaf per 256 seats, not per row.
- A restore passes through the states in the order of their time, decodes channels last, skips retired counts, and reads results as the log reaches them.
- `ResultRecorder` drops its copy of the results beyond an eighth of the limit; the next checkpoint then has the whole table.

No result, message or format changes, so all of it applies under both cluster versions.

**A wrong guess.** I expected a cleanup never to raise the size. A deleted cart has a tombstone and a free slot before its page is returned, up to a quarter more for a few seconds.
The share for growth in flight covers that, since a full catalog has none.

## Cost

`CatalogBenchmark` with 2,500 events, on one thread and by its CPU time, alternately, from 15 to 35 s. The machine was overloaded.

| ns per command | 0.5.0 | Now |
|---|---|---|
| Execution | 1,400; 1,092; 1,022 | 1,225; 1,058; 1,148 |
| Cleanup | 16; 12; 11 | 35; 28; 32 |
| Admission, on the event loops | 29; 24; 26 | 57; 57; 53 |

At 600,000 commands/s, that is 1.2% of the executor, and 2% of one core for the whole cluster's admission. The reported size rose from 379 to 427 MiB: 36 that were not counted before, and 12 that holds can still allocate.

Fewer open holds fit. With 1 GiB, 110,000 carts in four events with ticket limits fit, where 656,000 did that could not be bought.
Over half of their charge is for an owner's index of holds, which most never get, but which one small hold can build for all of an owner's carts.

A cluster of 0.5.0 that had refused everything after 1,216 of those purchases sold all the others once it was restarted with this code and the same heap.

## On five processes

With heaps of 6,500 MiB, since five default heaps of that machine cannot be filled, `catalog_seats` of 160,000,000, and 140,000,000 seats in events. Carts had a seat in each of four events with ticket limits.
One run, on ten shared cores. Another client held 20 seats per second in its own event, and was refused while the catalog was full.

| Step | Result | That client's slowest answer, ms |
|---|---|---|
| Reads of 256 items for 70 s, with a kill | 574,000 succeeded, and the rest were [refused](reads-fill-the-table.md) | 164 |
| Holds until the catalog is full | 2,421,852 carts; 4,057 MiB. A new event was refused | 352 |
| A restart of one replica | Served after 9 s | 513, all refused |
| All purchases, with a kill | All succeeded, in 13 s; the catalog fell to 1,112 MiB | 509 |
| Full again, then archiving with a kill | The new event fitted after 0.1 s | 593 |

One replica also ran with `catalog_seats` of 600,000,000 and 4,000,000,000, all of them in events: 240,000 sales, a kill, a stop, a backup and its verification. The next event got `CATALOG_FULL`.
The larger catalog took 6 GiB, of which 4 are the owners' index.

## What remains

- **New carts can be refused within `catalog_seats`.** Released carts follow the command rate, so no reserve per seat suffices; [the worst case](catalog-memory.md#the-state) is 300 bytes per seat.
  No accounting can fix that: a hold and a release of one seat leave an ID that must be known until `notAfterMs`, so 300,000 per second need 9 GB beside an event of any size. Forgetting them would repeat holds.
  `AccountedLogTest.eachSeatWithinTheCapacityCanHaveACartOfItsOwn` is expected to fail.
- **A reader whose heap is too small stops following.** It cannot refuse what the voters have executed, and a reader must not be able to stop sales.
- **A lower heap** no longer makes the catalog stop the log. A table that exceeds it still causes refusals for one retry window, and a state that exceeds it ends the start: [dropping either](lowered-heap.md) would be unsafe.
- The owners' index, 32 MiB at the default capacity, is counted once carts exist, but is in no command's reservation.
- An unexpired hold keeps its cells after an archiving, since it can count against a limit group.
- An unwritten result has a third copy in the feed, which only the feed's own share covers.

## Why the simulator and the checkers missed it

Their catalogs were tiny and their shapes ordinary, they had no heap, and the gate's test executed each command before it sent the next.
`CatalogSizeTest` now fills a catalog with bursts of `ExtremeCommands`, measures its real objects, and compares each result with a catalog that is never compacted or restored.
`FullHeapTest` does the same to three processes with 400 MiB, through restarts and a transfer.

**Further tests.** `AccountedLogTest`, `TableLimitTest.stateBeyondTheLimitLeavesAQuarterOfItToTheTable`, `ResultLogTest.restoreReadsResultsOnlyWhenTheLogReachesThem`,
`LargeCatalogTest.restoreKeepsNoChannelsOfArchivedEventsAndNoCountsOfRetiredGroups` and `ResultRecorderTest` each failed with their fix disabled.
