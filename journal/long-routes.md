# The 5 s promise on long routes

**Found by** a model's review of the checks: the simulator allowed up to 20 s on relayed routes, and stopped the replicas outside the quorum.

**The check** now leaves those replicas failing, and requires that each command executes or is refused within 5 s on any route. A refusal after
an unknown outcome does not count. Only the time for which a replica may keep refusing still grows with the round trip.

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

## Still open

All six remaining seeds have routes of three or four hops; none of the 1,402 with one or two missed an outcome. Traces of earlier variants show
recoverers that preempt each other, and snapshots that make a pending command's outcome unknown. A large sweep will find such seeds.
`RelayingTest.longRoutesGiveAnOutcomeWithinFiveSecondsOfAnOutage` is expected to fail.
