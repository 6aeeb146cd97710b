# Runs of the promise check

## Release 0.5.0

All with `--seed 1 --catalog --readers 2`.

**Commit 58c5479d, `--faults all`, failed.** Its 16 cores were shared, at a load average of 55 to 249. 281,605 calls showed no wrong answer, but the run was aborted in its last fault, before the final reads.

| Violation | Count | Cause |
|---|---|---|
| `WRONG_BACKUP` | 7 | The backups were right. `export-backup` printed a notice before it had flushed its rows, and the check reads both streams from one file. Fixed. |
| `RESTART_FAILED_REQUEST` | 25 | Each was an unknown outcome at a reader that the check had paused or cut off. The check now allows exactly those. |
| `SLOW_ANSWER`, up to 7.3 s | 52 | At load averages of 164 and 249. Not traced further. |
| `RUN_ABORTED` | 1 | A restarted learner voted after over 60 s, of which it took 25 s to start and read its files. |

**Commit 0a779e2a passed** the faults that had violations, and both changes of members, on 12 cores of its own: `backup-during-partition`, `rolling-restart`, `one-way-cuts`,
`remove-paused-member` and `shrink-and-grow`. It had 91,445 calls, and the slowest answer took 1.9 s.

**Commit d9095845 passed `--faults all`** on 16 shared cores, at a load average of 58 to 197: 30 faults of the voters, 99 of the readers and 376,267 calls. The slowest answer took 2.6 s.

**Commit b6afd1d9 passed `--faults all` twice,** on 16 shared cores at a load average of up to 239, without background load: with `--catalog --readers 2` (376,999 calls, slowest answer 2.6 s)
and without (329,720 calls, 2.8 s). It lacks the last fix, b21d1577, a few lines of admission; this check was not repeated after it.

### A separate checker

An independent tester (a model) recorded 4,303,753 command attempts over HTTPS, in bursts of up to 600, and checked them with its own model of the catalog, which is not in this repository.
**It found no wrong answer.** The machine was shared, at load averages of up to 265, so the 5 s were not checked.

It checked every reply against the feed and the model, including limits, allocation and the real-time order; 419,483 retries against the first result; 900,278 stale reads against
the event's history and their age; 89 copies of the feed against each other; and 9,000 ownership queries. It reported all five faults that were planted in one record.
Numbered seats had only spot checks. gRPC, partitions, clocks, reboots and disk faults had none.

| Build | Commit subject |
|---|---|
| A | Record what limits a consumer of carts |
| B | Record the trial of a paced admission window |
| C | Mark a figure of the disk as derived |
| D | Complete the journal's index; the release's code |

| Run | Attempts by build | Result |
|---|---|---|
| Five voters and two readers: kills, pauses of up to 38 s, wipes, a kill of all, backups. Beside `bench` at 15,000 to 50,000 commands/s | A 494,438; B 380,115; C 450,519; D 381,133 | Passed |
| Random kills, pauses and wipes during changes of capacity, after a cancelled and a completed replacement. Beside 25,000 to 60,000/s | A 554,544; B 511,756; D 482,908 | Passed |
| Replace, add two, `capacity`, remove two; a removed member and an old image return | A 86,819; C 70,889 | Passed; neither served |
| A backup under load, restored with retries, and advanced by the feed | A 237,296; C 160,022 | Equal results; equal exports, apart from holds, which were not compared |
| Rolling upgrade, rollback and `upgrade finalize`, with the second build | A 179,956 | Replies passed, but the second build [had no effect](epochs.md), and an old reader kept serving. Both are fixed in B |
| | B 145,291 | Aborted: the script did not expect the refusal for an old reader. 408 expiry notices were outstanding |
| | B 168,067 | Voters passed. **The second build's reader stayed `STARTING`,** so the run was ended before its exports |
| The upgrade from 0.4.0 with sales; then tokens, scopes, gzip and age bounds on repeated reads | A and C, 1,212 checks each | Passed, except that readers ignore `Seatlog-Min-Epoch`, which is now documented |

Two more starts failed in the setup: one on a duplicate key of the script, and one because a large `maxCarts` reserves `catalog_seats`.
The model was corrected after the first record, and once each after those of B and D, for the choice among failure statuses, an exchange's events, imports, and archived or scanned items.

- The check of `bench` ended as incomplete, with an `IndexOutOfBoundsException`, when `seat_count` rose during its run (A). "Let the check continue after the seat capacity has grown" addresses that; the run was not repeated.
  It was also incomplete in three runs that killed the replicas which it was reading, and was stopped early in one.
- The ownership history of an archived event omits a later release, so it shows that hold until its expiry. Commands skip archived items by design, and the manual now says so for the history too.

**Commit 686b327d passed `--faults all`** on 12 cores of its own: 30 faults of the voters, 95 of the readers and 321,557 calls, without background load. The slowest answer took 2526 ms.

## Release 0.4.0

On commit 702e484 of 0.4.0, one run of `--seed 2 --faults all --background-rate 400000` passes on 24 cores, with 432,294 calls and a slowest answer of 2.3 s.
It takes 15 minutes, and its checks about as long again.
On commit 26c5ab0, the separate checker of an independent tester (a model) passed one record of 30 million commands at 400,000/s. It had an outage, a partition, a slow disk,
a kill of all five and a rollback, and the slowest answer with a quorum took 3.0 s.

The other results under load predate hedging, relaying, the admission controller and release 0.4.0. Eleven seeds at 100,000 background commands/s and twelve at 60,000 pass on virtual machines with 8 cores, as do `kill-all-for-each-quorum`
and `slow-laggard`. The slowest answer took 2.7 s.

## 0.6.0

One run of `--seed 1 --catalog --readers 2 --faults all` on c7548a26, on ten cores: 30 faults, 376,185 calls, and a slowest answer of 2.5 s. **It fails, with 47 cases of `WRONG_STALENESS`.**

The 15 that the report prints all overstate the age of a map, by a step of that replica's wall clock. That is the cost of [counting an unconfirmed gain of the clock as a pause](stale-read-understates-age.md).
It lasts for a round trip, or while the replica is cut off. The checker also rejects an age that is too high, and was left as it is. No other check failed.

The checker first threw an exception, for an attempt on a reader during `one-way-cuts`, since readers have no region. That is fixed, and the saved history was checked again. The checks that only the live run makes were lost.
