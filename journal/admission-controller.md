# One admission controller

## Problem

A window of commands in flight, with [special rules](congested-disk.md) for the executor and the disk, missed the 5 s bound under
overload with a fault. The rules reacted after 0.7 to 1 s of lag, when a fourfold overload had admitted 3 to 4 s of work. Heartbeats
and recovery then queued behind that work.

## Options

| Option | Verdict |
|---|---|
| A window that follows the delay | Not built: after a stall it would release all its commands at once |
| **A rate limit, with a queue before the proposal** | Chosen; see [the manual](../docs/overload.md). A false alarm only delays commands, and a queued command can still be refused |
| Link delay from heartbeat round trips | Built and dropped: the sample waits in the queue that it measures, and a relayed route would look like a queue |
| **Link delay from the sender's queue** | Chosen |

## In the simulator

`bin/simulate --latency pause --rate 4000 --bottleneck R --capacity 1000 --seeds 8`. A cell has the slowest answer in seconds, the
unknown outcomes, and the executed share of the capacity.

| Variant | `executor` | `disk` |
|---|---|---|
| The old window, scaled to this rate, and the client without hedging | 10; 57,242; 18 to 51% | With `kill`: 10; 125,465; 4 to 20% |
| Target 100 ms, gain 0 from 300 ms | 3.6; 0; 90 to 93% | 10; 1,497; 52 to 76% |
| 100 and 200 ms | 2.2; 0; 79 to 82% | 10; 85; 65 to 83% |
| **50 and 150 ms** | 1.7; 0; 85 to 88% | 9.0; 0; 67 to 81% |
| 50 and 100 ms | 2.1; 0; 72 to 75% | 9.1; 0; 64 to 77% |
| 30 and 130 ms | 1.7; 0; 87 to 89% | 10; 27; 64 to 81% |
| 50 and 150 ms, with [early messages](early-messages.md); 4 seeds | | 7.3; 0; 84 to 93% |
| Also no advice to hedge below 190 ms | | 4.1; 0; 82 to 95% |

After [later changes](retries-overrun-saturated-links.md), seeds 1 to 30 of `link` with a pause took at most 2.8 s, with no unknown outcome and 85 to 86%. At the time, with `link`, the last row gives 10; 97; 61 to 77%. In the one traced seed, a replica's links stayed seconds behind although it proposed
nothing. The cause is not known. Unlike the transport, the simulated link never drops an old message.

## On processes

One run each, on 32 cores at a load average of about 50. The disk runs offer 400,000 commands/s. From second 4 to 26, every disk has
`disk_bandwidth` 3,250,000 and `disk_delay` 50, and sydney pauses for 10 s meanwhile.

| Run | Slowest answer, s | Unknown | Executed/s |
|---|---|---|---|
| 8,000,000/s with a pause of 6 s | 3.1 | 0 | 1,440,000 |
| Disk | 10 | 486 | 11,000 to 113,000 |
| Disk, with the three changes below | 3.0 | 0 | About 100,000 |

The slow commands all dated from the start of the limit, and 650,000 were retried. Three changes were made together, so their separate
gains are not known: the queueing delay counts against a command's wait of 1 s; a request that is merely old can fill only 250 ms of the
retry queue; and for 2.5 s after a quorum's stall, a lost quorum or a timestamp lead causes no advice to hedge.

## Wrong guesses

- **That a sync of 50 ms, with punctual peers, shows a local fault.** Their heartbeats are up to 125 ms old, so a stall of all disks
  first looks local everywhere. The hedges then doubled the load at the worst moment.
- **That the headroom can always return quickly.** Under lasting overload the delay swung between 0 and 1 s every 2.5 s.

`SyncMonitor` kept only its delay of snapshot writes, as `SnapshotPacer`.

## On one machine with 8 cores

Five replicas and the generator shared the machine, at 3,000,000 commands/s with a kill or a pause of 10 s (seeds 101 to 124, without 109).
The slowest answer took 5.5 to 10.8 s, 9 of 23 runs had unknown outcomes, and 114,000 to 294,000 commands/s executed. The generator itself
submitted up to 2.1 s late. This was not traced. Release 0.3.0 had unknown outcomes in 2 of 18 such runs, with the cheaper TCP emulation.

With [bounded recovery traffic](outage-stops-cluster-on-slow-links.md), one run of seed 101 with a kill took 5.7 s and had no unknown outcome.
Its slowest commands date from the first 2 s, and from second 8 none executed later than 1.5 s after its submission. The likely cause is
that the first credits assume 8 cores for each replica, and that commands which were hedged or sent to the killed replica cannot be refused.

## The unbatched recovery storm

Without the controller, one run of `recovery-storm-unbatched` decided the storm in 1.5 s, and its slowest answer took 3.3 s. With it, four runs
beside a build decided in 1.7 to 2.7 s, where 2 s are allowed, and their slowest answers took 4.3 to 5.7 s. The cause is not traced.
On an idle machine, one run of each passed: 1.7 and 4.8 s with the controller, and 1.7 and 3.9 s without it.

## One window instead

A review proposed one window of admitted but unanswered commands in place of the rate limit, its two token buckets, `ExecutionWindow` and `StormDetector`. It was built (commit 607a0f33) with the same gain:
the window is the recent rate times half the commit timeout, plus a step, and retries may use twice that. Each cell is one simulated seed: the slowest answer, the unknown outcomes and the executed share of the capacity.

| Load | Rate limit and windows | One window |
|---|---|---|
| 4 times the executor's capacity, with a kill | 1.7 s; 0; 84% | 1.7 s; 0; 75% |
| 20 times, with a kill | 4.5 s; 0; 84% | 4.0 s; 0; 76% |
| 4 times the links' capacity, with a pause | 3.5 s; 0; 78% | **9.5 s; 141; 25%** |
| A step from idle to half the capacity | 322 ms | 223 ms |
| The same with a kill | 394 ms | 421 ms |

It admits a step sooner, but misses the 5 s on saturated links. The likely cause is the one in the first table: a stall frees the whole window at once, and the burst then delays the heartbeats.

### The window with pacing

A second trial spread the window's commands over a round trip, at a pacing gain times the window per latency (the commits "Experiment: one admission window whose commands are spread over a
round trip" and "Experiment: tune the admission window, and keep the storm detector"). The latency is a share of the commit timeout. Cells have the executed share of the capacity and the slowest answer, over 1 to 4 seeds.

| Design | Links, 4 times, pause | Disks, 4 times, pause | Executor, 4 times, kill | Executor, 20 times, kill |
|---|---|---|---|---|
| **Rate limit and windows** | 85%; 2.6 s | 90 to 95%; 2.7 s | 84 to 86%; 1.7 s | 82%; 4.4 s |
| Window; gain 1.25, share 0.5 | 64 to 69%; 5.7 s | 75%; 2.8 s | 82 to 84%; 1.7 s | 80%; 3.4 s |
| The same with [short bursts](retries-overrun-saturated-links.md#bursts-that-caused-their-own-retries) | 82 to 83%; 3.8 s | The same | The same | The same |
| Gain 1, share 0.5 | 83 to 84%; 2.4 s | 78%; 2.7 s | 82 to 85%; 1.6 s | 85%; 2.5 s |
| Gain 1, share 0.7 | 84 to 85%; 2.6 s | 82 to 89%; 2.6 s | 83 to 86%; 1.6 s | 86%; 2.0 s |

With a share of 0.5, one seed with slow disks also stopped at the simulator's bound on the lead of the timestamp limit.

The tuned window equals the rate limit under lasting overload, and is better in a sudden one: it even passes the open case of `SlowDiskBurstTest` at 12 times the capacity.
But it fails two tests. With too little CPU, `RecoveryStormTest` has an answer after 6.2 s, with or without `StormDetector`, which breaks the 5 s promise. And the slowest command of a step from idle to
the peak takes 667 ms, where 400 are allowed. A sale opens with that step, so the rate limit stays. Neither failure was traced, and the window was not run on processes.
