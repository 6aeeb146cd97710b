# Start-up time of the client commands

## Problem

`seatlog get` took 0.6 s against a replica that answers in a millisecond, and `backup` took 3.1 s for a file of 398 bytes.
`seatlog --version` alone took 0.3 s. The times below are from eight shared cores.

## Options

| Option | `get` | Verdict |
|---|---|---|
| No class archive | 1.09 to 1.38 s | |
| A dynamic class archive, written by the first command | 0.58 to 0.67 s | Kept, and later [written by a second JVM](class-archive-changes-exit-code.md). |
| JDK 25's AOT cache | 0.55 to 0.66 s | Rejected. The guess was that linked classes would halve the time. It gained nothing measurable, slowed `--version` to 0.43 s, and the first command took 4.8 s instead of 2.2 s. |
| Build picocli's model of the named subcommand only | The configuration is read at 0.34 s instead of 0.49 s | Kept. |

`backup` ran with the replica's options, for the optimizing compiler, and so without the class archive. It streams its file and
needs no large heap. With the client's options and that compiler, its CPU time fell from 2.7 to 3.6 s to 1.4 to 1.6 s. Of the
remaining time, a round trip and one second are the [barrier](backup-and-restore.md).

## Timings before 0.5.0

```sh
bin/seatlog cluster --data-dir /tmp/timings     # a new cluster; continue in another terminal
bin/bench-features /tmp/timings
```

One run on a 32-core AMD EPYC machine beside other jobs (load average 25), with five regions and a client in sydney, whose
quorum round trip is 200 ms. The cluster had no other load.

| Java client | Small | Large |
|---|---|---|
| `hold`, `extend`, `purchase`, `refund`; median of 5 | 1 seat: 207 to 208 ms | 64 seats: 206 to 207 ms |
| Bulk holds through `SeatClient`, 100,000 in flight | | 3,000,000: 7.1 s |
| Seat map, scanned anew; median of 15 | 2,000 seats: 3 ms | 3,000,000 seats: 14 ms |
| Feed from an old cursor, with connecting | 40 commands: 42 ms | 3,000,000 commands: 1.2 s |

| Command, with the start of its JVM | Empty inventory (backup of 398 bytes) | 3,000,000 held seats (116 MB) |
|---|---|---|
| `get` | 0.75 s | 0.69 s |
| `status` | 0.96 s | 0.87 s |
| `map` | 0.85 s | 0.61 s |
| `backup`, which first waits a round trip and 1 s | 2.1 s | 3.6 s |
| `export-backup` | 0.3 s | 1.0 s |
| `configure --backup`, then `init --backup` | 0.6 s, 1.2 s | 1.0 s, 1.7 s |

After a minute at 400,000 commands/s, a backup had 503 MB and took 4.8 s. `init --backup` took 4.6 s, and a one-replica cluster
restored from it served 3.9 s after its start.
