# The highest rate

## Problem

The target is 2,000,000 commands/s and twice the Raft peer, and the aim 4,000,000/s, with everything on one 32-core machine. At
9c7db15, runs at 2,000,000 and 2,500,000/s held for 20 to 56 s and then collapsed, with half of the machine idle.

## Roofline

| Resource, for five replicas and the load | Per command | Limit |
|---|---|---|
| One executor thread | 280 to 300 ns in a running cluster | 3,400,000/s |
| Memory latency, if misses did not overlap | 0.7 lines of seats at 190 ns | 7,500,000/s |
| CPU: 12 cores for the replicas and 4 to 6 for the load at 2,500,000/s | about 7 µs | 4,500,000/s, if 32 virtual CPUs were 32 cores |
| Disk: log and snapshots | 5 x 55 bytes | 8,700,000/s at the burst rate of 2.4 GB/s; **1,640,000/s at the throttled 450 MB/s** |
| Peer traffic over loopback | 137 bytes | Not reached |
| New memory in the first 60 s: 5 x 31 bytes, and the collector's margin | 190 to 230 bytes | 1,500,000/s at 3 s per GiB; 5,000,000/s at 0.9 s |

## The collapse

Per-thread counters showed dozens of threads entirely in system time, and none waiting for a CPU. A C program then found the
cause: the first touch of a GiB took 0.04 to 0.9 s while the guest reused memory, and 3 s once the host had to back it. The
deduplication tables grow for a whole retry window, so a fast run exhausts the backed memory, and then every allocating thread stalls.
The last row of the table is therefore the limit on a virtual machine whose host reclaims free pages, and no limit elsewhere.

Wrong guesses were the expiry of results, which begins at 60 s, the disk, and the choice of collector.

## Changes

| Change | Gain by itself | Entry |
|---|---|---|
| An index per 8 ms | 12 to 18% of the applier | [applier-speed.md](applier-speed.md) |
| No early execution at high rates | 9% of the executor's samples | The same |
| A second thread for deduplication | A third of the executor's time | The same |
| A heap margin of a fifth instead of a half | 20% less new memory, by calculation | [jvm-options.md](jvm-options.md) |
| A warm-up that survives its own end, and touches the heap | The first seconds | [cold-start.md](cold-start.md) |
| A cheaper client, generator and checker | Checker from 3.4 to 5.2 million/s | [overload.md](overload.md) |

Review found a race in the second thread's pool: a core thread that had timed out was replaced with a new task, ahead of the queued
ones. The pool now has no core thread (93b0793).

## A ratio that was wrong

Release 0.2.0 passed three runs at 2,500,000/s and the peer only 1,000,000/s. That ratio of 2.5 measured RocksDB's write
amplification. With seatlog's log files under JRaft the peer more than doubled; see [raft-comparison.md](raft-comparison.md).

## A second round

| Change | Gain by itself | Kept |
|---|---|---|
| The heap is [allocated ahead of need](jvm-options.md), in huge pages | Ends the stalls from new memory: 1,000,000/s on separate machines went from a p99 of 1,831 ms to 324 ms | Yes |
| Batches of up to 6 ms above 333,000/s per replica | Replicas at 3,000,000/s: 15.8 and 15.9 cores instead of 16.1 and 16.8 | Yes |
| The generator flushes every 2 ms at such rates | The generator: 5.6 and 5.8 cores instead of 6.0 and 6.2 | Yes, for both systems |
| A nice value of 10 for the checker, snapshot and prefault threads | At 4,000,000/s for 20 s: a p99 of 337 ms instead of 566, one run each | For the checker only, and both systems |
| A nice value of -10 for the executors | Worse: 1,626 ms, refusals and an incomplete check | No |
| Decoding up to four keys without a loop | 316, 266, 265 ns per command instead of 305, 267, 269 | No |
| Prefetching a seat's expiry too, which can lie in the next cache line | 346, 268, 278 ns | No |
| A snapshot after 6,000,000 commands, so that the log cycles through fewer blocks | See below | Yes, for both systems |

The priorities mattered because executors waited for a CPU 20 to 30% of the time although a fifth of the machine was idle.

## The disk

With those changes 4,000,000/s held for 55 s, and then the disk fell from 600 to 1,450 MB/s to a flat 450 MB/s while the CPUs went
idle. Every later failure has that signature. A write test shows the same fall after about 12 GiB of new blocks, so the host
probably limits its dirty pages. A new cluster writes new blocks for its whole first retry window.

| Offered/s: p99, ms | Snapshots every 10 s (70ea1f8) | Also after 6,000,000 commands (ba7a763) |
|---|---|---|
| seatlog, 2,000,000 | 223, 228, 223 | 292 |
| seatlog, 2,500,000 | 2,241, failing from second 23 | 231; 955, failing at second 52 |
| seatlog, 3,000,000 | 1,217, failing from second 27 | 1,324, failing from second 41 |
| seatlog, 3,500,000 | 1,679, failing from second 26 | 1,312, failing from second 27 |
| SOFAJRaft, 2,250,000 | 388, 354, 484 | |
| SOFAJRaft, 2,500,000 | 854, 747, 505 | |
| SOFAJRaft, 2,750,000 | 487 | |
| SOFAJRaft, 3,000,000 | | 719, 354, 970 |
| SOFAJRaft, 3,500,000 | | 6,353 |

The columns ran on two machines, so the earlier snapshots only appear to delay the throttling. They cost 6 more bytes per command for the
seat pages, and they bound the replay after a restart.

## Result

After that round seatlog held 2,000,000/s and the peer 3,000,000/s. Both write about the same bytes, so the deficit was in how seatlog took a
slow disk; [congested-disk.md](congested-disk.md) removed it. Runs that passed since, with the systems taking turns:

| Commit | Offered/s | seatlog | SOFAJRaft |
|---|---|---|---|
| 0a229ef | 3,250,000 | 3 of 3; p99 389, 246, 361 ms | 3 of 3; p99 526, 383, 535 ms |
| 0a229ef | 3,500,000 | 0 of 1; 8% refused | 0 of 1; 45% refused |
| 8a4e2a0, a second machine | 3,250,000 | 1 of 3 | 0 of 3 |
| 8a4e2a0, a third | 3,000,000 | 2 of 3 | 2 of 3 |
| The same | 2,500,000 | 3 of 3 | 3 of 3 |
| 0d82807, a fourth | 3,000,000 | 2 of 3 | 2 of 3 |
| The same | 2,500,000 | 3 of 3 | 3 of 3 |
| 7665d9b | 2,500,000 and 3,000,000 | 3 of 3 each | 3 of 3 each |
| 7665d9b, a separate series | 3,500,000 | 0 of 3; 4 to 10% refused | 0 of 3; 47 to 61% refused |

The highest rate differs between machines, for both systems alike, and their ratio is 1. Twice the peer is out of reach on one machine: both
run the same applier, front end and checker, which use all CPUs at about 4,000,000/s.
