# One cheap request stalled every replica

**Found by** testers (models), on 0.5.0.

**Symptom.** Commands on other events waited for 6 to over 20 s: behind maps of an idle event with expired holds, the first command after a mass expiry,
best-available holds in a fragmented long row, or the list of an owner with a million archived carts.

**Cause.** Admission counts commands, and an event loop counts calls, but several of them had loops whose length a client could grow.
A hold table named only carts, so each expiry and each read decoded them, once per event. Only commands freed them, and a read whose event had changed ran again under the executor's monitor.

## The loops

| Loop | Thread | Now |
|---|---|---|
| A command frees its events' expired holds | Executor | [Only the partitions that it needs](#partitions-of-the-holds). An entry names its seats, so each is one pass over a table. |
| Expired holds accumulate in an idle event | | `HoldReclaimer` frees them at the watermark, in a tenth of the time. |
| The cleanup drops the carts that are due | Executor | Two per new hold, and 100 per ms up to 8,448, instead of twice the newly queued ones. |
| A hold table is copied | Executor | One partition. The thresholds differ by event, so that a cart's 64 tables do not grow together. |
| Best available | Executor | A bound per 256 seats, which [the memory work](memory-account.md) introduced. A run that is longer than the rows fails at once. |
| Block, unblock | Executor | Charged: `WorkLimiter` admits 100 million seats in flight per replica. |
| A cart's items, an import's carts, an event's sections and channels | Executor | Bounded by the limits of a command. Carts of 256 items take 200 µs, so they are [charged](#large-carts). |
| An owner's charges | Executor | An index, as before. |
| The sweep, the compaction, retired counts, checkpoints | Executor | Steps, as before. A changed event's channels are written in one. |
| A read subtracts expired holds | Event loop | Up to a `ReadBudget` of about 3 ms. Beyond it, the read starts again on one background thread, or gets 429 after 1 s. |
| A list skips archived and expired carts | Event loop | The same. A step under the monitor has 128 items instead of 128 carts. |
| Large maps and summaries | Event loop | After 20 ms of them in a turn, a pool builds the rest. |
| A read of a changing event | Monitor | Copies words only, and scans for at most 0.6 ms. Readers let a waiting executor go first. |
| The map of the numbered seats | Its own | Unchanged. |
| Ownership queries, consumers | Feed | [Their own threads](queries-starve-replication.md). |
| Probes among IDs with equal hashes | Executor | [Seeded](#ids-with-one-hash), in 13 of 30 bits. |

## Measurements

`ShapeBenchmark` before the partitions, one run each, in ms, on a machine with two to four runnable threads per core. The first column and the first two rows of the second are CPU time, and the others wall time.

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
| Reclaim what a command needs | Best available needs all expired seats before its run, and a table by cart cannot find those. Expired seats between sold ones make that the whole section. Built later, with tables by offset. |
| A deadline per seat | An estimated 2 ns per seat, but 8 bytes per seat, another cache miss per hold, and a second structure for general admission. Not built. |
| Refuse commands while their event has a backlog | A command can be admitted before the deadline, and refusing earlier would refuse purchases. |
| **Seats in the entries** | Chosen. An entry has no slot, so the compactor leaves the tables alone, and the cleanup finds a cart by its hash. |
| End a list's page early | Changes results: a program that reads one page would see no carts. |

**Cost.** No result, message or format changes. Under the platform workload, `CatalogBenchmark` took 624 to 866 ns per command, against 626 to 862 in three simultaneous pairs, and its cleanup 4 ns more.
A held cart takes up to 72 bytes per run of adjacent seats instead of per event, and 256 scattered seats take about half as long again to hold. Reads and blocks can now get `OVERLOADED`.

## Partitions of the holds

The first fix still freed all expired holds of an event for its next command, in up to 1 s per 10 million. Now an event has one hold table per 16,384 seats, and an expired hold may keep its seats for a while.

| Command | Frees |
|---|---|
| Any | Up to 1,000 blocks of 8 entries per millisecond and lane, which covers ordinary expiries |
| Named seats, a block | The partitions that can overlap them |
| Best available | Partitions in order, until none is left before the run that it has found |
| General admission, `maxCarts` | Partitions until enough is free |

Freeing only adds free seats, so each result is the same as before. It replaces the parallel freeing of several events, and passes that stop within a table.
The first command after 9,900,000 holds took 35 ms instead of 933, and after 39,000 carts of 256 scattered seats 122 instead of 774.

**Cost.** In four simultaneous pairs of `CatalogBenchmark` on one thread, this and the seeded hashes took from 1% less to 8% more time per command.
With a lookup of the section for each entry, that was up to 13%, so only general admission of over 65,536 is now spread by its hash. Partitions of 65,536 seats gained little.
After the largest expiry, reads of that event took up to 1.9 s, and 3 of 180 got 429.

## Large carts

A purchase is a few bytes, whatever its cart has. So admission looks up the cart's item count without a lock, but only once the catalog has stored a cart of over 16 items. Each replica has at most 65,536 such items in flight.

**Cost.** A burst gets `OVERLOADED` instead of waiting: 20,000 simultaneous purchases of 256 items took 2.5 s and 53,000 repetitions. Over round trips of 250 ms, one replica admits about 1,000 such commands per second.

## IDs with one hash

The hash of an ID is in the log's keys and selects a checkpoint's partition, so it can have no secret, and a caller can invert it. Each lookup then loaded all those carts.
The tables now keep the 17 bits that the formats use, and take 13 from a seed of the process.

## On five processes

The default heap, `catalog_seats` of 200,000,000, and ten idle events with 100,000,000 seats, half of them sold. All replicas and clients shared ten cores, on loopback and without warm-up, beside other work on the machine. Each cell is one run.
The probe holds 20 seats per second in an event of its own, and all its holds succeeded. In the second column, one replica was killed 2 s into the first shape of each group, and restarted after the last.

| Shape | Probe's slowest answer, ms | With a kill |
|---|---|---|
| 1,500,000 best-available holds in one event | 381 | 372 |
| … general admission, one owner: 500,000 holds, purchases and refunds | 98 | 189 |
| … one owner at a group's limit, 300,000 holds; 400,000 IDs from 2^40; archiving 102 events | 181; 90; 23 | 179; 84; 34 |
| 20,000 carts of 256 items in 64 events: holds | 218 | 343 |
| … 120,000 extensions, purchases, and refunds, each at once | 123; 122; 78 | 133; 167; 128 |
| … holds and releases, 20,000/s offered | 306 | 459 |
| … runs of 256 seats, 150,000/s offered | 184 | 363 |
| … 19,000 carts of 256 scattered seats in one event: holds; purchases at once | 509; 155 | 436; 128 |
| Two seats in a fragmented row of 1,000,000 | 17 | 141 |
| … blocks of 10,000,000 seats in rows of 2, with 63 channels | 126 | 94 |
| An owner's list after 998,400 archived carts, on 300 connections | 62 | 103 |
| … summaries of 4,096 sections; maps of 1,000,000 seats | 59; 85 | 82; 109 |
| 200,000 cart and owner IDs with one hash | 53 | 53 |
| Expiry of 39,000 carts of 256 scattered seats | 190 | 253 |
| Expiry of 9,900,000 single seats in one event | 31 | 139 |
| The seven restarts, which took 7 to 21 s | | 142 |

The shapes' own answers were slower: up to 5.5 s for the holds of 256 items during the kill, and 5.3 s for the lists, 98% of which got 429.

## What remains

- A command that needs all expired holds still frees them: a block of a whole event, or a search through sections in which sold and expired seats alternate. By the cost per run, that is up to 70 ms per million; it was not measured.
- By arithmetic, a million IDs with one public hash leave 120 carts per lookup, and one partition of a checkpoint has them all. An entry has no room for more seeded bits, and a checkpoint finds a partition's carts by the public ones.
  A fix needs a wider index for all carts or a secret in the formats, and was not built. `BoundedWorkTest.halfAMillionSuchCartsRarelyShareAnEntrysHash` is expected to fail.

**Why the checkers missed it.** The simulator charges each command the same time, and the model's events have a few seats.

**Tests.** `BoundedWorkTest`, `HoldTableTest`, `ExpensiveReadTest`, `SlowReadTurnTest` and `AccountedLogTest` count work.
`LargeEventExpiryTest`, `CatalogPropertyTest` and the simulator compare a catalog that frees only what it needs with the model. The property tests already run the cleanup at random watermarks.
