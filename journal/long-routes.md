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

## Still open

Both remaining seeds have eight replicas and four hops. In one, the quorum needs a replica that starts at the heal. Routes took 1.4 s, and its
probe, clock samples and limit 1.5 s more. A recovery takes two further round trips, and a command that was proposed before the cut cannot be refused
without one. With a round trip of 1 s, these steps exceed 5 s whatever the timeouts are. The promise does not count a starting replica as up, but the check does.
`RelayingTest.chainGivesAnOutcomeWithinFiveSecondsWhileItsQuorumNeedsAStartingReplica` is expected to fail.

In the other, the three replicas outside the quorum had slow disks, the deadline was not extended, and recoverers preempted each other for 3 s.
`RelayingTest.chainGivesAnOutcomeWithinFiveSecondsOfAnOutageBesideSlowDisks` scripts such faults, and is expected to fail. The slowest outcomes of its four
schedules take 5.5 to 7.4 s. In the trace of the first, all five replicas of the quorum start ballots for one prefix, six in all. Of 36 similar schedules, 14 missed the bound,
and the slowest took 7.6 s.

Preemption is not the only cause. With a temporary patch that let only the middle replica recover, the first schedule took 4.0 s, but 10 of the 14 still missed the bound.
