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

## The slow replicas need not fall silent

That fix made recovery faster, but did not ask why a slow replica needs it again and again. A trace of the known prefixes showed the cause: its
[early messages](early-messages.md) stop at the end of the synced reservation, which was at most 800 ms ahead, while a renewal waits for two syncs. So it fell silent once per sync.

**Fix.** While its sync is overdue by 200 ms and its peers are a healthy quorum, a replica extends its reservation and its limit by 1.4 s. It also stamps at most 200 ms ahead,
since a lead of 600 ms took its proposals beyond the reservation again.

Commands of the healthy replicas that did not execute, of 7,920, with sydney and frankfurt slow:

| Code | 600 ms per sync | 700 ms |
|---|---|---|
| Before | 579 | Not run |
| Extended by twice the measured sync latency, which is known only after two syncs | 99 | Not run |
| Extended as soon as a sync is overdue | 0 | 163 |
| Also the shorter lead | 0 | 0 |

The slow replicas executed 5,042 of their own 5,280 commands at 600 ms, instead of 1,157. `busyReplicasExecuteEverythingBesideTwoSlowDisks` now passes.

**Cost.** After a crash, such a replica skips up to 2.1 s of timestamps instead of 0.8 s. The onset still silences it once or twice, and answers took up to 2.3 s then.
It was not repeated on processes with saturated cores.
