# The CPU time of an idle replica

## Problem

The target is under 5% of a core. Release 0.2.0 used 5.3 to 6.5%. Nearly all of that is thread wake-ups: each of the 67 heartbeats
that arrive per second woke the transport, the emulated delay, the protocol, the log and the executor in turn. On a virtual
machine a wake-up with cold caches costs 50 to 280 µs, depending on the host's other load.

## Changes

One 20 s sample per row, as the mean of five replicas, from `/proc/PID/task/*/schedstat`. The host's load changed the CPU time of the same
code by a factor of 2, so the wake-ups are the comparable figure. ZGC's director does constant work, and shows that factor.

| Change | Protocol, wake-ups/s | Log | Executor | Replica, % | ZGC's director, % |
|---|---|---|---|---|---|
| 0.2.0 | 77 | 130 | 76 | 8.0 | 0.63 |
| An output without records skips the log thread | | 71 | | | |
| An executor with nothing to execute hears only of a higher minimum | 74 | 71 | 33 | 8.5; 10.1 | 0.85; 0.92 |
| Heartbeats wait for the replica's own next heartbeat | 16 | 41 | 16 | 8.0 | 0.86 |

The first two rows were measured together, but each changes only its own thread's count. [docs/benchmarks.md](../docs/benchmarks.md) has
the result on a quiet machine.

A waiting heartbeat keeps its arrival time. Otherwise the wait would count as network delay in one direction, and shift the
estimate of the peer's clock by up to 30 ms. Its answer leaves with the next heartbeat either way, so peers see no difference. The
price is a watermark that is up to 60 ms older while no command exists.

## Not built

| Option | Reason |
|---|---|
| A longer heartbeat interval | It delays a lone command, and needs a longer suspicion timeout. |
| Logging the peers' limits together | The log still syncs about 13 times per second, but the limits are part of the safety argument for lost disks. |
| Another collector | ZGC's director wakes 100 times per second, but its pauses are what the p99 needs. |
