# One cheap request stalled every replica

**Found by** testers (models), on 0.5.0.

**Symptom.** Commands on other events waited for 6 to over 20 s: behind maps of an idle event with expired holds, the first command after a mass expiry,
best-available holds in a fragmented long row, or the list of an owner with a million archived carts.

**Cause.** Admission counts commands, and an event loop counts calls, but several of them had loops whose length a client could grow.
A hold table named only carts, so each expiry and each read decoded them, once per event. Only commands freed them, and a read whose event had changed ran again under the executor's monitor.

## The loops

| Loop | Thread | Now |
|---|---|---|
| A command frees its events' expired holds | Executor | Amortized, and [not bounded](#what-remains). An entry names its seats, so it is one pass over the table; several events run in parallel. |
| Expired holds accumulate in an idle event | | `HoldReclaimer` frees them at the watermark, in a tenth of the time. |
| The cleanup drops the carts that are due | Executor | Two per new hold, and 100 per ms up to 8,448, instead of twice the newly queued ones. |
| A hold table is copied | Executor | Amortized. The thresholds differ by event, so that a cart's 64 tables do not grow together. |
| Best available | Executor | A bound per 256 seats, which [the memory work](memory-account.md) introduced. A run that is longer than the rows fails at once. |
| Block, unblock | Executor | Charged: `BlockLimiter` admits 100 million seats in flight per replica. |
| A cart's items, an import's carts, an event's sections and channels | Executor | Bounded by the limits of a command. Carts of 256 items take 200 µs, and only their memory is charged. |
| An owner's charges | Executor | An index, as before. |
| The sweep, the compaction, retired counts, checkpoints | Executor | Steps, as before. A changed event's channels are written in one. |
| A read subtracts expired holds | Event loop | Up to a `ReadBudget` of about 3 ms. Beyond it, the read starts again on one background thread, or gets 429 after 1 s. |
| A list skips archived and expired carts | Event loop | The same. A step under the monitor has 128 items instead of 128 carts. |
| Large maps and summaries | Event loop | After 20 ms of them in a turn, a pool builds the rest. |
| A read of a changing event | Monitor | Copies words only, and scans for at most 0.6 ms. Readers let a waiting executor go first. |
| The map of the numbered seats | Its own | Unchanged. |
| Ownership queries, consumers | Feed | [Their own threads](queries-starve-replication.md). |
| Probes among IDs with equal hashes | Executor | Not bounded. The hash has no key, so a caller with the scope `sell` can construct them. |

## Measurements

`ShapeBenchmark`, one run each, in ms, on a machine with two to four runnable threads per core. The first column and the first two rows of the second are CPU time, and the others wall time.

| Shape | Before | After | At ten times the size |
|---|---|---|---|
| First command after 9,900,000 single seats in one event | 7,264 | 695; 1,065 of wall time | Beyond an event's limit |
| A map before that command, now in the background | 3,545 | 319 | |
| The same command for 39,000 carts of 4 adjacent seats in 64 events | 7,180 | 276 | 796 |
| With scattered seats | 7,390 | 412 | 1,198 |
| The longest cleanup step after 9,900,000; after 39,000 carts | 3,649; 476 | 61; 63 | 85 |
| The empty page after 1,000,000 archived carts, now in the background | | 177 | 1,241 |
| Two seats in each of ten fragmented rows of 1,000,000: first, later | 42; 0.7 | Unchanged | That is an event's limit |
| Three seats in 5,000,000 rows of 2, after a block | 108 | 4 | Likewise |

## Options

| Option | Verdict |
|---|---|
| Only reclaim in the background | Holds can expire in the same millisecond. |
| Reclaim what a command needs | Best available needs all expired seats before its run, and a table by cart cannot find those. Expired seats between sold ones make that the whole section. |
| A deadline per seat | An estimated 2 ns per seat, but 8 bytes per seat, another cache miss per hold, and a second structure for general admission. Not built. |
| Refuse commands while their event has a backlog | A command can be admitted before the deadline, and refusing earlier would refuse purchases. |
| **Seats in the entries** | Chosen. An entry has no slot, so the compactor leaves the tables alone, and the cleanup finds a cart by its hash. Freeing in batches of 128 cut 1,084 ms to 695. |
| End a list's page early | Changes results: a program that reads one page would see no carts. |

**Cost.** No result, message or format changes. Under the platform workload, `CatalogBenchmark` took 624 to 866 ns per command, against 626 to 862 in three simultaneous pairs, and its cleanup 4 ns more.
A held cart takes up to 72 bytes per run of adjacent seats instead of per event, and 256 scattered seats take about half as long again to hold. Reads and blocks can now get `OVERLOADED`.

## What remains

A command that directly follows a mass expiry still frees all of it, for 70 to 100 ns per run. That is up to 1 s for a full event of the largest size, and it adds up if separate commands name several such events at that moment.

**Why the checkers missed it.** The simulator charges each command the same time, and the model's events have a few seats.

**Tests.** `BoundedWorkTest`, `HoldTableTest`, `ExpensiveReadTest`, `SlowReadTurnTest` and `AccountedLogTest` count work. The property tests already run the cleanup at random watermarks.
