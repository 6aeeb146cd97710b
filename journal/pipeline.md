# One pipeline for the server and the simulator

## Problem

The simulator had its own copy of the driver. Group commit, the release of outputs without a sync, the backlog limit, held heartbeats
and the log stall ran only in `Replica`, so no seed could reach them, and the copies had already diverged: in the simulator a
heartbeat always waited for the log thread, and a slow disk never reduced admission.

## Decision

`Pipeline` connects four `Stage` objects. An `Environment` gives them threads, clocks and links, and a `DurableStore` gives them files.

| Option | Verdict |
|---|---|
| Run the real threads under a deterministic scheduler | Needs control of every park and volatile access, and a context switch per step. Not built. |
| Stages return their effects, and each driver routes them | The routing is the logic that diverged. Not built. |
| **Stages push into queues that the environment creates** | Chosen. The server's hot path has the same queues and wake-ups as before. |

A step has two parts, `beginStep` and `step`, and virtual time passes between them. With one part, a simulated sync would start and
end at one instant, and `SyncMonitor` would never see a stall.

## Costs

They are estimates from the measured totals of release 0.3.0, not a calibration.

| Resource | Cost | From |
|---|---|---|
| Executor | 7 ns per byte | 200 to 300 ns for a command of 38 bytes |
| Protocol | 2 ns per byte | A guess: it only copies and checks batches |
| Disk | 2 ns per byte, and a random time per sync | 450 MB/s sustained |
| Network | 8 ns per byte, in one queue per sender | 1 Gbit/s |

## Left out

- The snapshot throttle sleeps between writes, which virtual time cannot do. A simulated snapshot neither waits for the log nor delays it.
- Each stage has a core of its own.
- Admission is still inside the protocol stage, and the front end's rules do not run.
