# Retries overran saturated links

**Found by** a developer (a model), in simulation.

**How it showed.** With links at four times their capacity and one paused replica, the cluster executed 77% of that capacity instead of at least 80%.
In another seed, an answer took 7.4 s.

**Cause.** A replica released retries, and the commands of instances that had become Nop, at half of the cluster's rate. Among five replicas, that is
2.5 times what a saturated link carries. The burst delayed heartbeats, more instances became Nop, and the clients hedged more.
The [verification of the clock](slow-clock-shortens-holds.md#a-replica-that-resumes-from-a-freeze) collects retries into such bursts. It more than doubled
the commands in Nop instances, and the hedges.

**Fix.** While a replica's links to every quorum are saturated, its retries are entitled to the mean rate of the replicas, like its new commands. The verification
and the size of the queue are unchanged. Over seeds 1 to 12, the mean utilization rose from 79% to 81%, and the slowest answer fell from 7.4 s to 4.0 s.

**Cost.** After a failover onto saturated links, retries leave more slowly, so more of them may reach their limit of 1.5 s.

| Failed fix | Mean utilization in seeds 1 to 6, from 78% |
|---|---|
| Counting unverified commands in the execution window, or not prolonging the shedding for unverified retries | Unchanged |
| Letting new commands await the verification before their admission | 78%, and an answer after 6.6 s |
| Charging retries to the tokens of new commands | 74% |
| Holding new commands while retries wait | 71% |

**Test.** `OverloadSimulationTest.answersWithinFiveSecondsAtFourTimesTheCapacity` with `LINK, PAUSE`.

## Bursts that caused their own retries

With [turns that skip the critical path](critical-path-turns.md), seeds 1 to 7 gave 75 to 81%, and one answer after 5.1 s. With shorter turns after a retry, seeds 1 to 4 give 77 to 83%, and at most 3.8 s.

A timeline showed full links while one replica was paused, and 60 to 80% while all five ran. Only five voters abstain at the [announcement deadline](announcement-deadline.md) of 40 ms.
Each of the two token buckets held 50 ms of the rate, so a burst silenced its sender for longer than that. The peers abstained, the instances became Nop, and their commands made the next burst.

Seeds 1 to 8, or 1 to 12 for the first and last rows. At most 90% is possible, since one of five senders is paused for half of the run.

| Variant | Utilization | Slowest answer, s |
|---|---|---|
| Before | 77 to 83%; six seeds below 80% | 4.3 |
| No proposal while the links to a quorum have 40 ms of queue | 69 to 74% | 9.5 |
| No announcement deadline while the own links are saturated | 85 to 86% | 2.5 |
| Buckets of 10 ms | 85 to 86% | 2.7 |
| **Buckets of 10 ms while the links are saturated** | 84.5 to 85.1% | 3.0 |

The last changes nothing without saturation, and keeps the fast failover. The test now also runs seed 2, which gave 77%. The case was not run on processes.
