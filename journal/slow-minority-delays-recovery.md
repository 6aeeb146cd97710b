# Two slow disks delay the three healthy replicas

**Found by** an independent tester (a model).

**How it showed.** Two replicas took 600 or 700 ms per fsync, and 400,000 commands/s saturated the 8 cores that all five shared. Answers took up to 7.6 s,
and the healthy replicas answered some commands with `OUTCOME_UNKNOWN`. With the two paused or killed, no answer took over 3.4 s.

In the simulator, a bottleneck at the executor or the disk alone causes no unknown outcome at a healthy replica. Syncs of 60 ms on the healthy replicas, which stand for
busy cores, do: execution stops for over 2.5 s. No answer takes 5 s there.

**Cause.** A slow replica alternates between suspected and not, so its instances need recovery again and again.

- Its round trips extended the timeouts of recovery. A prefix counted as stuck after 1.8 s instead of 1 s, and the wait for each earlier candidate more than doubled.
- It kept its rank among the candidates, and the others waited for its slow ballots. A replica whose own sync is overdue counts nobody as lagging, and that also holds for a busy, healthy one.

**Fix.** While the others are a quorum, the replicas that report syncs over 200 ms count as lagging, and their round trips extend no timeout of recovery
(`FailureDetector.getSlowMinorityMask`).

Totals of the healthy replicas in 12 simulated runs: 300 commands/s, three choices of the slow pair, 500 or 600 ms per sync.

| Code | Unknown | Refused | Slowest answer, s |
|---|---|---|---|
| Before | 440 | 2,152 | 3.3 |
| Dropped: only counting replicas as lagging despite an overdue sync of one's own | 331 | 1,802 | 3.3 |
| Only the round trips | 86 | 386 | 2.9 |
| The fix | 3 | 125 | 2.8 |

With an executor at half of the offered rate too, the gain is smaller and varies: 436 unknown outcomes instead of 780 in seven runs, of which two were worse.

On processes, one run with the tester's four episodes had 5 answers over 5 s instead of 3,719, and the slowest took 5.9 s. Admission had also changed in between.
A run with that admission and without this fix had about 580,000, of up to 10.9 s, nearly all within 4 s of the start of a pause of the two replicas, which followed an episode. Single runs vary widely.

**Cost.** If a healthy replica fails beside two slow ones, the order of the candidates changes once its contact has lapsed, after 600 ms.

**Test.** `DegradedMinorityTest.busyReplicasExecuteNearlyEverythingBesideTwoSlowDisks` requires 98.5% executed. At 14be403 its schedule gave 99.3%, and seven others 97.8 to 99.5%, two of them below the threshold.

**Still open.** The 5 s bound on saturated cores. On busy replicas, the detection and a ballot of three round trips can still outlast the request deadline. In nine runs at 600 commands/s,
113 of the healthy replicas' 74,520 commands ended as unknown, and 399 were refused. `DegradedMinorityTest.busyReplicasExecuteEverythingBesideTwoSlowDisks`
is expected to fail.
