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
| Disk: log and snapshots | 5 x 55 bytes, at 2.4 GB/s | 8,700,000/s |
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

## Result

seatlog passes three runs at 2,500,000/s, and the peer two at 1,000,000/s; docs/benchmarks.md has every run. At 3,000,000/s seatlog's p99
per second stayed under 310 ms for 24 s, failed for 17 s and then recovered. The peer at 2,000,000/s also failed from second 27.
That fits the memory limit above, but those runs had no per-thread counters.

The peer's result is in doubt. It had just been given seatlog's heap margin, with no comparison against its larger fixed limit, and
RocksDB writes through the page cache, which is new memory too. Both systems should run again with pre-touched heaps.
