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

**Left open.** The utilization varies from 79% to 84% by seed, so a change of the schedule can still take the test below 80%. A replica that
resumes can still cause several seconds of Nop instances. The case was not run on processes.

**Test.** `OverloadSimulationTest.answersWithinFiveSecondsAtFourTimesTheCapacity` with `LINK, PAUSE`.

With [turns that skip the critical path](critical-path-turns.md), seeds 1 to 7 gave 75 to 81%, and one answer after 5.1 s. With shorter turns after a retry, seeds 1 to 4 give 77 to 83%, and at most 3.8 s.
