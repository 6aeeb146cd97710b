# Answers take over 5 s on saturated cores

**Found by** [the independent check](independent-check.md) (a model), after a start of all five, a restart of two, and with two slow disks. Still open.

**On processes** it repeats on 0.6.0. At load averages of 140 to 220 on 32 cores, five new voters and two readers ran on 8 of them, and 279 of 15,800 commands took 5 to 9.7 s.
A new reader beside six busy processes took 4.3 and 0.9 s in two starts, against its 3 s. Its event loops waited up to 5 s for a core, before which no timeout begins.

**Why no test showed it.** The simulator had slow executors, disks and links, but no thread ever waited for a core. Now each step of each thread can (`Machine.maxSchedulingMicros`).
The table has library clients at 1,000 commands/s, and executors for 1,500, or for 500 in the first row.

| Fault | Longest wait per step, ms | Slowest answer per seed, s | Executed |
|---|---|---|---|
| None; the waits end after 8 s | 400 | 6.9; 7.0; 6.5 | 29% |
| Two restart | 30 | 1.0 | All |
| Two restart | 120 | 8.3; 9.5; 9.5, with 22 unknown | 6% |
| Two disks with 0.3 and 1 s per sync | 30 | 1.9 | All |
| The same | 60 | 8.3; 8.2; 5.5 | 57% |

## Causes

1. **Attempts overlap.** Every replica advises hedging, and a retry waits 1.5 s for its refusal. The client sends the next attempt meanwhile, so that one is always open, and no refusal is final.
2. **The rate limit falls to its minimum.** Admission takes the wait for a core for a queue, which fewer commands do not shorten. Commands that were in flight on a crashed replica cannot be refused, and their retries get too few tokens.
3. **One attempt takes over 2.5 s,** and ends as unknown. Its retry waits for admission again.

The second needs no saturated core. With a pause beside disks for a quarter of 2,000 commands/s, 3 of 12 seeds took 6.3 to 7.7 s. In one trace, three retries were each refused after 1.5 s.

## What failed

For the first cause, the Java client postponed the next attempt for up to 2 s while a refusal of the open ones would be final. These are the slowest answers of 12 seeds with waits of 60 to 100 ms for 8 s, and of 16 with two slow disks.

| The client waits | After a start: median; maximum, s | Slow disks: seeds over 5 s; maximum, s |
|---|---|---|
| Never | 4.3; 7.5 | 9; 9.2 |
| After one refusal of that command | 3.5; 7.3 | 13; 7.9 |
| In any overload | 2.7; 6.5 | 8; 9.5 |
| Only for a replica that advises no hedging | 4.4; 7.4 | 11; 7.8 |

The wait loses 2 s whenever a slow replica has admitted the command, and no variant reached the bound, so none was kept. Exempting marked retries from the rate limit would address the second cause.
It was not tried, because every hedge is marked, and they [overrun saturated links](retries-overrun-saturated-links.md).

## Changes of members

Single attempts during a growth from three to five took up to 1.1 s with waits of 40 ms, and 2.3 s with 100 ms, where a quarter were refused. Without the change, those waits gave 0.6 and 2.1 s, and as many refusals or more.
With waits of 500 ms and retries, commands took up to 12 s.

The refusals after [a kill that followed a promotion](epochs.md#what-grew-with-the-state) repeat with newcomers whose executors are slower than the load. The crash alone causes none, since a lagging member votes.
They need the next change, and then last about 3 s. By reading, the quorum needs a newcomer's execution, since an epoch [retires only once f+1 members have executed it](epoch-waits-for-executor.md).

**Tests.** Three cases of `SaturatedCoresTest`, two of `EpochLatencyTest` and one of `OverloadSimulationTest` are expected to fail.
