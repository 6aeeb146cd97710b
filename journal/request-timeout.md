# Keeping `requestTimeout` under a backlog

## Problem

On separate machines at 400,000 commands/s, with a power loss on all five replicas, the slowest command took 14.5 s against a
`requestTimeout` of 10 s. The excess was inside the client:

- The generator's largest delay from the scheduled time to the flush was 0.54 s. It never blocks, and 10 s of one region's load is
  800,000 commands, below `maxInFlight`.
- While every replica was down, commands ended at the offered rate. The late ones came in the 7 s after the first replica returned.

## Causes

1. **Only the tick checked deadlines.** Netty appends a due timer to the end of its task queue, and a late tick skipped its work
   every second time, taking the delay for a pause of the process.
2. **One event could dispatch the whole backlog.** The first probe answer sent all 20,000 batches, before gRPC had reported the new
   stream as established, so the limit of 4 MiB did not apply. They timed out together and became unresolved.
3. **Each waiting batch was polled every 5 ms** while the streams were congested, and unresolved ones are never refused. Once a pass
   takes 5 ms, each of the 2,000 flushes a second runs a whole pass, and the task queue grows until the batches expire.
4. Each tick also scanned all superseded attempts.

`OutageBenchmark` reproduces this with mock replicas. In its busiest 6 s, 379 of 422 samples of the I/O thread were in the send pass. The run
on separate machines had no profile, so that it had the same causes is an inference from its timeline.

## Options

| Option | Verdict |
|---|---|
| A timer thread for deadlines | Needs locks on the per-command state, and leaves the I/O thread saturated. Not built. |
| A longer poll interval | The work stays proportional to the backlog, which can be 2,000,000 batches. Not built. |
| **Check deadlines after every event** | On main. After a gap of 250 ms, expiry waits 20 ms for the answers in the socket, as before. |
| **At most 256 transmissions per event** | On main. A task continues the pass, after the writes. |
| **A queue of blocked transmissions, of which only the oldest is polled** | On main. The first 250 ms of a wait are still polled, because they decide between a refusal and another replica. |

The first version of the blocked queue kept a command there after a late refusal had resolved it, which would have delayed its
`NO_QUORUM` until the deadline. Such a refusal now releases the batch's transmissions.

## Measurements

The slowest final status in `OutageBenchmark`, in seconds, on a 32-core machine with other jobs (load average about 40). Two runs
each, with all variants running at the same time, before the correction above.

| Client | 40 commands every 500 us | 1 command every 20 us |
|---|---|---|
| Before | 10.5, 10.7 | 12.2, 13.1 |
| Before, in an earlier run with a profiler | 11.5 | 16.2 |
| **All changes** | 10.1, 10.1 | 10.3, 10.6 |
| Without the check after every event | 10.4, 10.5 | 12.3, 12.7 |
| Without the limit of 256 | 10.1, 10.2 | 11.8, 12.4 |
| Without the blocked queue | 10.1, 10.1 | 10.4, 10.4 |
| All changes and the correction, one run | 10.0 | 10.5 |

The blocked queue gains nothing in this measure once the other two are present. It stays because it removes the polling itself: in
`BacklogTest`, the earlier client polled 100 batches about 7,000 times in 3 s. The change for cause 4 was not measured alone.

`bench --rate 400000 --duration 40s`, with all replicas killed at 10 s and restarted at 20 s, one run each. The replicas' start saturates the machine.

| Client | Slowest answer, s | Largest submit delay, s | Attempts | Executed | Refused | Unknown |
|---|---|---|---|---|---|---|
| Before | 10.97 | 0.27 | 24.7 million | 10.0 million | 4.5 million | 1.5 million |
| After, without the correction | 10.22 | 0.11 | 18.8 million | 9.1 million | 6.0 million | 0.95 million |

The second cluster executed again 1 s later, which accounts for about 400,000 commands. The limit of 4 MiB can now refuse a part of the backlog
that was sent before, so some commands that would have executed or ended as unknown are refused.

`ClientBenchmark 800000 1000 0`, alternately: 0.39, 0.46 and 0.38 cores before, and 0.34, 0.39 and 0.37 after, with 94 bytes allocated per command.

One `overload` run with the new client missed the limit for the slowest refusal, with 3.2 s against 2.5 s, and had no unknown outcome. The load
average was 40 before it started, and there is no run of the earlier client under that load.
