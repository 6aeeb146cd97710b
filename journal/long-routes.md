# The 5 s promise on long routes

**Found by** a model's review of the checks: the simulator allowed up to 20 s on relayed routes, and stopped the replicas outside the quorum.

**The check** now leaves those replicas failing, and requires that each command executes or is refused within 5 s on any route. A refusal after
an unknown outcome does not count. Only the time for which a replica may keep refusing still grows with the round trip
(`RelayingTest.longerExecutionTimeoutDoesNotExtendTheOutcomeDeadline`).

**A livelock.** With a round trip near 1 s, a coordinator's prefix lagged by more than `STUCK_LAG` at the end of each recovery ballot. The next
ballot then voided its new commands, once a second. The limit now grows by twice the round trip above 260 ms, so a stuck prefix is noticed that much
later on such routes. In the script of `RelayingTest.recoveriesEndOnLongRoutes`, 15 ballots started in the last 4 s before the fix, and none after it.

A temporary variant ran 1,970 seeds with relaying, links of up to 125 ms, at least four replicas and mostly partial partitions:

| Change, in order | No outcome in 5 s | Slowest outcome | No execution in 5 s |
|---|---|---|---|
| None | 28 | 21.4 s | 81 |
| [Link costs](lossy-forwarders.md) | 10 | 10.5 s | 67 |
| A cost for a recent outage, and twice as much for loss | 9 | 12.4 s | 52 |
| The stuck limit grows with the round trip | 6 | 6.7 s | 45 |

## An unknown outcome came too early

In the traces of the remaining failures, a command was proposed just before the links were cut, and answered with `OUTCOME_UNKNOWN` after 2.5 s.
From then on only its execution counts: a recovery of every prefix, a new proposal and its dependencies. A refusal needs only the recovery of
the own prefix, but the attempt had been answered by then.

**Fix.** While a quorum is in contact over round trips above 300 ms, not counting a quorum's queues, and syncs are not slow, the deadline is 4.9 s. A command
whose instance becomes Nop in that time is refused. Peers also [keep what a replica has missed](faulty-minority.md#the-snapshot-was-not-needed), since a snapshot ends all attempts.

**Cost.** On such routes `OUTCOME_UNKNOWN` comes up to 2.4 s later, which delays a client that does not hedge.

**Test.** `RelayingTest.longRoutesGiveAnOutcomeWithinFiveSecondsOfAnOutage` failed before.

A temporary variant ran 600 seeds with relaying, links of up to 125 ms and routes that mostly have three or four hops:

| | No outcome in 5 s | Slowest outcome over 3.5 s | No execution in 5 s |
|---|---|---|---|
| Before | 10 | 30 | 29 |
| Both changes | 2 | 11 | 23 |

The 68 seeds that took over 2.5 s compared the options. Each applied only from the heal on, so that all started from the same state.
Small differences are noise, and the first row is biased upwards by the selection.

| Option | No outcome in 5 s | Over 3.5 s |
|---|---|---|
| None | 10 | 30 |
| A: no coordinator counts as lagging on long routes; a rival whose range starts later has not failed; no preemption within two round trips; a coordinator recovers only its blocked timestamps | 8 | 24 |
| B: no proposal while the own prefix is stuck | 7 | 24 |
| A, B and retention for pulls | 8 | 23 |
| The longer deadline | 2 | 16 |
| **The longer deadline and retention for pulls** | 2 | 14 |
| Those, A and B | 2 | 12 |
| The longer deadline on every route, and without a quorum | 1 | 12 |

Recoverers do preempt each other, but A and B removed too few failures to justify five more rules. The last option would delay the failover from an isolated replica.

## Commands were proposed behind a stuck prefix

**Found by** a developer (a model), with the simulator: seeds 9008388 (n = 7) and 9002668 (n = 8), and a script with slow disks outside the quorum.
In both seeds, routes went over saturated links of replicas outside the quorum for about 3 s.

| Cause | Fix | Test, which failed before |
|---|---|---|
| Seed 9008388 and the script: a replica admitted commands while its own prefix was being recovered, until execution lagged by 2.5 s. They lay beyond the running ballot and needed a second one, which other recoverers preempted. | From when its own prefix is stuck until it lags by less than 1 s, a replica refuses commands as `OVERLOADED`. | `TimelyRefusalTest.stuckCoordinatorRefusesUntilItsPrefixIsDecided`, `RelayingTest.chainGivesAnOutcomeWithinFiveSecondsOfAnOutageBesideSlowDisks` |
| Seed 9002668: the longer deadline needed a quorum in contact, which lapses while routes change. `OUTCOME_UNKNOWN` came after 2.5 s, and the Nop after 4.5 s. | It also applies while the replica has a relayed route. One that is cut off has none within about 2 s. | `TimelyRefusalTest.onlyRelayingReplicaAwaitsItsNopWithoutQuorum` |

The first fix is option B above. That experiment applied it from the heal on, which is also when the late commands are submitted, and may have missed them.
The traces also showed that [link reports expired](link-reports-expire-on-chains.md).

A temporary variant ran 1,200 seeds with five to eight replicas, links of up to 125 ms and routes that mostly have three or four hops:

| Slowest outcome | Over 5 s | Over 4.5 s | Over 3.5 s |
|---|---|---|---|
| Before | 2 | 6 | 30 |
| The three fixes | 0 | 1 | 12 |

Of 18 scripted schedules with slow disks outside the quorum, 14 missed the bound before. Now the slowest outcome takes 2.4 s.

**Cost.** A replica with a stuck prefix refuses from a lag of 1 s instead of 2.5 s, also on direct routes. With any relayed route, `OUTCOME_UNKNOWN` comes
after 4.7 s instead of 2.5 s, which delays a client that does not hedge.
An independent tester (a model) measured the first cost: with two replicas down and 100 commands/s, a replica whose syncs rise to 120 to 180 ms refuses 6 to 32
of the next 300 commands, and refused none before. It also made the client [refuse its backlog](short-outage-refuses-backlog.md) after a short outage.

**What failed.** Refusing by the time since the own prefix last advanced left 15 of those 18 schedules failing. Counting no coordinator as lagging on long routes, or not
halving the backoff there for a rival that has just failed, changed nothing beyond noise. Recoverers still preempt each other.

**The check** counted a starting replica as up, unlike the promise. Its 5 s for an outcome now begin once a quorum of the healed replicas is neither starting nor rejoining.
The time for an execution still counts from the heal, so on direct routes nothing changes.

## Still open

If a quorum of four hops needs a replica that starts while the links are cut, that replica votes after 3.9 s. Commands from before the cut have an unknown outcome
by then, so only an execution counts. With a round trip of 1 s, the recovery takes about 2.5 s and the retry up to 2.5 s more.
`RelayingTest.chainGivesAnOutcomeWithinFiveSecondsWhileItsQuorumNeedsAStartingReplica` is expected to fail.

Of 2,500 further seeds of the variant above, three took over 5 s from the heal, and at most 6.7 s. In two traces, recoverers preempted each other; in the third,
routes went through replicas that kept crashing. Counting no coordinator as lagging on long routes gave four instead of three such seeds among 2,215.

In seed 9002668, a forwarder had restarted with another monotonic clock, while its peers' reports were still queued. The clock offsets in the
[costs](lossy-forwarders.md) of its links did not cancel, and routes through it seemed 4.5 s cheaper for about 2.5 s. That takes a reboot within the age of a report, and is not fixed.
