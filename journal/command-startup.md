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
