# Writing each request ID once

**Problem.** The log has each command with its request ID. Each checkpoint then wrote the new entries of the deduplication table: the ID again, a fingerprint
of the command, a check value and the result. That was about 30 of the 61 to 65 disk bytes per command.

| Option | Verdict |
|---|---|
| Rarer checkpoints | An entry lives for 60 s, so nothing is saved below that interval. Four bytes per command need 6 minutes, which a restart would execute again |
| Smaller entries | 8 bytes of a hash of the ID and 4 of a fingerprint are still 13 bytes plus the result, and make collisions likely |
| Execute the retry window again at a start | Needs a state from 60 s ago, and 36,000,000 commands |
| **Save only the results, and join them with the log** | Chosen |

The executor appends each batch's first results to a block, under the instance's ID. A checkpoint has the compressed blocks of the retry window, and the log
is truncated only below the oldest instance that they name. A start reads the log one more time, and recreates the entries with their fingerprints.

## Measured

The reference workload wrote 37 to 41 bytes per command on one replica, without the feed, in four periods of 20 s. That was one run on a saturated machine, which executed 110,000 to 250,000 commands/s.
Its longer turns pad the log less, so the figure can be higher on an idle one. In another run, the compressed results took about 1.6 bytes per command.

## Costs

- The log holds 70 s instead of up to 20 s.
- Such a checkpoint is of no use to a peer or a backup. For those, the source writes the whole table, and later only its new chunks. So does the first checkpoint after a start.
  Serving the table from memory would avoid that, but a transfer of minutes would then keep a whole expired table on the heap.
- The source's first part thus comes later. A laggard used to ask the next peer after 1.2 s, which would now make all of them write their tables at once. It waits 1 s more
  per 50 MB of the source's table. On a disk with 50 MB/s, a transfer at the reference load thus starts about 25 s later than before; that is computed, not measured.

The last two costs were [removed later](#serving-the-table-from-memory), except for the first checkpoint after a start.

A table of up to 32 MiB is saved whole, so a small cluster's checkpoint depends on no log.

## Serving the table from memory

| Option | Verdict |
|---|---|
| Send the results and the source's log | More bytes than the table, and a second way to restore. Not built |
| Serve from memory, and end a transfer whose chunks have expired | A slow link or backup would never finish. Not built |
| **Serve from memory, and write only what expires meanwhile** | Chosen |

A capture for a peer or a backup now yields two checkpoints: the usual one with results, and one that names the table's chunks on the heap (`SharedTableChunks`). The first part
waits only for their hashes. The budget already had a quarter of the table for expired chunks; up to 256 MiB of them stay, which is 14 s at the peak, and the rest is written at the rate at which it expires.
A transfer of minutes thus still writes most of the table, but in the background. Such a round no longer fetches it either. `SharedTableTest` counts the written bytes; the delay was not measured on processes.

## A trap

A replica can save a peer's checkpoint, which truncates its log, and then not restore it because it has caught up meanwhile. Its executor's next checkpoint would
name instances that are gone. The store refuses that one, and the next is whole (`ResultLogTest`).

A third of the simulator's seeds use the result log from the first command on.
