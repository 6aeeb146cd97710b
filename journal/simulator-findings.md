# Bugs that the simulator found in the core

Seeds refer to the core at the time: any later change gives a seed another schedule. One seed has violated Agreement,
and none Visibility, a lease, or the order or results of execution.

## Safety

**A second restart hid a rollback** (4 of the first 2,500 seeds). A replica compared the log position that a peer had seen
with its own position at the start. But it logs proposals while its probes are unanswered, so after another restart its
position could be past the peer's, and it voted with lost state. The position of the first unanswered probe is now durable
for each peer.

**A rejoined replica accepted a late AcceptNop** (seed 17279 on ee8912e, 1 of 20,000, after 50,000 seeds had shown nothing
like it). It had promised a higher ballot, which committed the instance, and then lost its disk. Requests for single
instances were answered with the decision, but AcceptNop was accepted whether or not its range was decided, on the reasoning
that this is harmless in Paxos. It is, but only while promises are remembered. The range is now clipped at the rejoin point.
The `REJOIN` check came later. With the clipping removed it fails on seed 18, where Agreement had needed 70,000 seeds.

## Stalls without a bound

| Bug | Fix |
|---|---|
| With n=3, a replica that knew one peer's clock trusted its own. An hour ahead, it announced timestamps and a limit an hour ahead, which blocked it and any rejoin for that hour. 11 of the first 2,500 seeds failed with one wrong clock. | Of two clocks, use the one nearer to the last logged time. Always taking the earlier one would stop the cluster when a clock is behind. |
| A laggard pulled forever from the only peer that retained the instances, although its answers were lost. | Remember failures per peer, and fetch a snapshot from another one. |
| Introduced by a fix below: recoverers that regarded each other as lagging had no backoff, and preempted each other every 20 ms. | Always pause after a preempted ballot. |
| Introduced by ignoring overtaken heartbeats: two replicas that restarted with earlier monotonic times ignored each other for good. | Ignore them only for 120 ms. |
| An installed snapshot reflected an instance whose decision never arrived. It pinned the decided prefix while execution went on, so no peer would catch up from this replica (seed 71569 on c2b99e4). | Truncate to the executed watermark in that case. |

## Delays beyond 5 s

| Bug | Fix |
|---|---|
| A laggard waited 3 s for a snapshot source that had crashed, and could then choose it again. | 1.2 s, then the peer that failed longest ago. |
| After a restart a replica stamped above its limit, 3 s ahead, and its commands waited for that time. | Reserve timestamps in the log, 400 ms at a time. |
| One slow peer, or a fault that had ended, set the timeout of a pull to as much as 4 s. | Use the current round trips, and at most twice the quorum's. |
| A replica with lossy links kept the first turn to recover its own range, and the others deferred to each of its ballots. | While at most f prefixes are stuck at a quorum, their coordinators come last. Wait half as long for a peer that has just failed, and not for a Recover that is only repeated. |
| A prefix that crept forward was not stuck until it lagged by 2 s. | It is stuck 1 s behind the prefixes of a quorum. Overload delays all prefixes alike, so it does not trigger this. |
| Timeouts that each arriving message extended, added for real networks, let a faulty source hold a laggard with a trickle (6 of 30,000 seeds). | Extend them by the bytes delivered. |

These were too rare to tune against: 15 of 40,000 seeds. A temporary variant drew only 125 ms links, a fault every 50 to
250 ms and a minimal quorum whose other replicas keep failing, and used a shorter limit than 5 s:

| Change, in order | Limit | Failing seeds |
|---|---|---|
| None | 3.5 s | 12 of 600 |
| Failures per peer, lagging coordinators last, overtaken heartbeats ignored | 3.5 s | 5 of 600 |
| Timeouts bounded by the quorum's round trip | 4.2 s | 9 of 2,000 |
| Pull timeouts from current round trips; creeping prefixes | 4.2 s | 5 of 2,000 |
| Half the wait for a failed peer; the pause after preemption | 4.5 s | 7 of 3,000 |
| Not kept: restart a ballot without a member that does not answer Validate | 4.5 s | 6 of 3,000 |
| No deference to a repeated Recover | 4.5 s | 5 of 3,000 |

The last two differences are within the noise. The restart was a wrong guess: the traces showed that those ballots had
never got past Recover. The last change was kept because it removes the wait that these traces showed.

### Prefixes that get stuck one after another

Seeds 84090 (n=8) and 86226 (n=7) were the only failures among 100,000 on fcf7e23. In both, the replicas outside the quorum
keep failing. Each of their prefixes costs 1 s before it counts as stuck, and more if its first ballot fails; the sum passes
5 s for a command that was first refused.

A temporary variant again drew only 125 ms links, a fault every 50 to 400 ms and a minimal quorum, and recorded the slowest
command of each of 2,500 seeds:

| Change | Over 3 s | Over 3.5 s | Over 4 s | Over 5 s |
|---|---|---|---|---|
| None | 61 | 27 | 9 | 0 |
| 300 ms between candidates, not 700, by itself | 61 | 28 | 15 | 0 |
| **Stale promises, and own instances that a peer rejects** | 34 | 15 | 2 | 0 |
| Not kept, on top of that: abstain from a lagging coordinator, and for 1.5 s more | 121 | 59 | 34 | 9 |
| Not kept: abstain from one that has no quorum, or cannot get one | 65 | 22 | 9 | 0 |
| Stuck after 0.6 s if the coordinator has failed recently | 32 | 12 | 2 | 0 |
| 300 ms between candidates | 34 | 6 | 1 | 0 |
| On 4,000 other seeds: neither of the last two | 65 | 23 | 6 | 0 |
| On those: **both** | 44 | 12 | 2 | 0 |
| On those: both, merged with other changes to catch-up and heartbeats | 38 | 7 | 3 | 1 |

The wrong guess was to abstain from a laggard. That is much worse, probably
because a healthy member of the quorum lags too while it waits for a ballot. The traces of the slowest seeds showed healthy
recoverers losing time instead:

- A promise from a ballot that had long ended rejected a new ballot, whose owner then deferred to that "rival" for up to
  1 s. It now retries at once if the promise's range is decided.
- A laggard's Recover for a decided range preempted the ballot on the open one. It is now answered without a promise. That is
  safe because the answer holds a decision for every timestamp that it covers, so nothing is proposed on its evidence.
- A coordinator waited 1 s for votes of faulty peers, although a healthy one had rejected its instance. It now recovers the
  instance once that is overdue and its prefix has stopped for 300 ms.

Only then did the two shorter timeouts help. They address what the two seeds showed: 1 s per faulty coordinator, and 700 ms
per faulty candidate. `LivenessTest` scripts that: 2.1 s now, and an unknown outcome after 2.5 s with the old timeouts. Both seeds
pass, but any change gives them another schedule. The class of failure is rarer, not gone. In the one failure of the last row, a
laggard asked two faulty peers for a snapshot in turn, at 1.2 s each.

### Faulty snapshot sources

Seeds 73698 and 95509 (n=7) were the only failures among 100,000, and both reproduce on 414c805. A member of the healed quorum needed
a snapshot, and each faulty source cost it the full 1.2 s:

- In 73698, it had already waited 2.7 s for recoveries. Its request to a faulty peer was then delayed, while two healthy ones were candidates.
- In 95509, its requests to two faulty peers were delayed or lost. A late first part then brought it back to the first of them, which
  sent no other, and it asked the second again. It reached a healthy peer after 4.3 s.

The choice already preferred unsuspected peers, but a peer that loses only some messages is not suspected. So the timeout had to shrink.
It is long to protect the parts that have
arrived, which is no reason while almost none have. Below 64 KiB, less than one pack of a large snapshot, a source is now
replaced after its retransmission timeout plus 100 ms, if an unsuspected candidate has not failed yet. A late first part
of the earlier source is still accepted. The cost is that slow peers can all be asked, and each then retains its instances for up to 10 s.

| Variant | 73698: first request to installation | Remark |
|---|---|---|
| 1.2 s for every source | 1.63 s | |
| Retransmission timeout, or at once if the source is suspected | 0.65 s | Not kept: it gave up the nearest source before a local stall was detected, and failed the test of that |
| **Retransmission timeout + 100 ms** | 0.72 s | |

Seed 73698 keeps its schedule up to that request. Seed 95509 gets another one, so `CatchUpTest` scripts its two cases. A comparison on
300 seeds with n of 7 or 8, no retention and frequent faults showed no difference between the first two rows: in only 40 of them did
a healed replica fetch a snapshot, and none took over 1.03 s.

### A stale clock sample

With one wrong clock and two replicas down, a heartbeat of a dead replica arrived 4 s late (seed 1272, 1 of 2,500). Its echo
matched a monotonic time that a restart had reused, so it passed as a sample of a second wrong clock, and nothing replaced it.
The median now leaves out silent peers while a quorum is heard.

Leaving them out in every case was wrong. With two clocks 30 s ahead and two other replicas crashed, the remaining majority of
clocks was wrong, and commands executed 30 s before their timestamps; with an hour and one crash, all four replicas refused commands.
No seed has two wrong clocks, so a review found it (`ClockTest`). Silent peers now stay in the median while a majority of all
replicas agrees within 100 ms. A stale wrong sample agrees with nobody, so it is still dropped when it matters.

## Memory

The sender of a snapshot kept all later instances for 10 s after the last request, even a late duplicate from a peer that
was up to date (2 of 40,000 seeds). It now releases them as the peer's prefixes advance.

## After reboots, wrong clock majorities and slow links were added

| Sweep | Failures | Cause and change |
|---|---|---|
| 60,000 seeds | 17 | Twelve are in [cluster-time.md](cluster-time.md). In four, a stricter probe wrongly demanded a second command after a true `REQUEST_EXPIRED`; one of those also showed a laggard that waited for the answer to a lost snapshot request. One was like the last row. |
| 80,000, on the shared pipeline | 12 | Nine of the clock and bound kinds. Two laggards spent 1.2 s on each faulty snapshot source, because all had failed once: failures now expire. One had a late replica outside the quorum, and is not fixed. |
| 81,000 and 100,002 | 1 each | A faulty replica abandoned an instance that it had stamped a second ahead. It counted as stuck only 0.6 s after that timestamp. The wait now starts when the instance is known (`StampedAheadTest`). |
| Another 100,002 | 1 | With two wrong clocks and a partial partition, the members of a quorum proved different provisional times. Heartbeats now carry each one's bound. |
| 600,001 to 700,002 | 2 | A replica kept pulling from a source whose decisions were lost, because new proposals counted as that pull's progress (`PullSourceTest`). Seed 675,184 is not fixed: two replicas on slow links keep proposing and competing in recovery, and each stalls execution several times. |
| 800,001 to 900,002 | 4 | Two passed once unanimous ballots could [finish](old-disks.md#wrong-guesses). Not fixed: 899,128, where a healthy replica lacks a slow peer's decisions for 3 s and then needs a snapshot; and 871,957, where a restarted replica's own prefix is 3 s ahead of cluster time. |

The 5 s check is stricter than the promise: it wants execution at one replica, and a refusal does not count. The slowest runs all add
up a snapshot, a first proposal into a range that the peers are still giving up, and a stuck prefix.

## Promises that no ballot used

Any change gives a seed another schedule, so the measure was again the slowest probe of each of 15,000 seeds. Traces of the slowest showed
one pattern (1012177, 1011615). Rivals each recover through their own "now". The highest ballot wins, but a preempted one
reached further, and its promises close ballots 0 and 1 there. That range waited a second to count as stuck, and the next rivals left another.

| Variant, with relayed seeds scaled to their longer timeout | Over 3 s | Over 3.5 s | Over 4 s | Failed |
|---|---|---|---|---|
| The winner continues with the preempted range; abstentions reach 1.5 s ahead, not 1.7 s | 49 | 18 | 6 | 1 |
| **And a rival whose range is decided is not waited for** | 55 | 12 | 3 | 0 |
| And all ballots end at a multiple of 250 ms | 54 | 17 | 5 | 0 |
| Instead, a backoff of 400 ms | 46 | 15 | 6 | 1 |

These four differ by little more than noise. The first change alone cut the seeds over 4 s from 173 to 137 in a sweep without that scaling.
Starting the second ballot before the first was decided undid the gain. Both failures were on relayed routes:

- Recoverers on a route of four hops preempted each other for 20 s (1007395). Their stagger and backoff now grow with the round trip.
- A replica lost its quorum two seconds after the heal, while old packets still arrived (1012582). Any packet made a cut link count as
  working again. Now only a current report does.

In 871957, the reservation reached 400 ms beyond the limit, so a restart skipped timestamps that could never have been announced.
The slowest seeds that remain restart with a cluster time that is up to 3 s behind their own timestamps.

| Sweep of 100,000 | Failures | Cause and change |
|---|---|---|
| From 1,100,001 | 0 | |
| From 1,200,001, with the admission controller | 4 | In 1227806 and 1278302, late packets of dead replicas kept arriving while routes failed. Every copy of their last link report counted as current; now only a later one does. Two were errors of the checks: a joined retry is answered while it is still in flight (1297664), and a replayed log had no room for one new instance (1256059). |
| From 1,400,001 | 0 | |

## The sweep of 0.4.0

Two of 48,000 seeds failed. [One](store-exceeds-simulated-bound.md) showed a bug that is fixed, and [one](late-progress-after-restart-with-wrong-clocks.md) that `PROGRESS` is stricter than the promise.
A few thousand seeds reach 17 of the 18 recovery branches. The margin of `PROGRESS` is small because, with round trips of 250 ms and replicas that fail several times a second,
a command and its retry can each wait for a recovery or a snapshot.

## The sweeps of 0.5.0

| Options | First seeds | Seeds | Failures |
|---|---|---|---|
| `--catalog --epochs`, on successive commits from 42a8a49d | 43,001,001 | 54,000 | 0 |
| `--catalog --epochs`, on the code of 9626afaf | 43,055,001 and 44,030,001 | 49,000 | 0 |
| None, on 9626afaf | 44,010,001 | 4,000 | 1 |
| `--catalog`, on 9626afaf | 44,020,001 | 4,000 | 2 |

All three failures are of `PROGRESS`, with seven or eight replicas. I first blamed wrong clocks for all of them, since each seed allows a wrong majority; the traces show three causes.

| Seed | Cause | Change |
|---|---|---|
| 44010505 | The quorum was a stable tree, but its routes kept moving to three replicas that restarted with other clocks. A forwarder's clock offset cancels only between reports of the same clock, so such routes seemed cheaper by any amount. | A stable route is kept until another has been cheapest for 1.5 s (`RoutingTest`). One replica's route changes fell from 39 to 5, and the cluster had caught up after 6 s, where it had executed nothing. **The seed still fails:** a command proposed just before the cuts misses the 5 s on three hops, which is a known issue. |
| 44021163 | No clock was wrong. A member of the bare quorum was still starting for 1.8 s, and three failing replicas then kept execution a second behind. Its first admitted attempt was refused after 2.2 s. | None. Every attempt was answered in time; `PROGRESS` [counts them together](late-progress-after-restart-with-wrong-clocks.md). |
| 44023439 | All eight clocks were wrong, five by about a year in either direction, and the other three kept stepping. They were the median, so cluster time followed them four times in 3 s. | None. That is outside the fault model, and every attempt was refused within 2 s. |

From seed 45,000,001 on, 48,000 more ran on successive commits: 30,000 with `--catalog`, 9,000 with `--epochs`, of which 6,000 with both, and 9,000 with neither. The last 9,000 had the final code.
Two of the last 3,000 failed `PROGRESS`, and are not traced: in 45045032 and 45046346, a bare quorum of seven or eight replicas with a wrong majority of clocks
refused each attempt at once for 4.6 s and more. That makes 5 in 47,000 seeds without `--epochs`, against 1 in 48,000 for 0.4.0, so a regression remains possible.

Seed 45028941 failed `CLUSTER_TIME`, with seven replicas. One had had no majority's confirmation for 1.8 s, and then sampled two clocks that were 3 s slow and two correct ones.
It took a peer's established time only up to the stored time, as designed, and was thus 1.85 s behind, where the checker allows 1.38. [The rule has changed since](slow-clock-sets-running-time-back.md).

A seed with both options takes about 0.5 s of one core. Its profile is flat: 30% is the core's timers, and no method has over 2%, so the simulator was not optimized.

### Those failures, traced later

The five seeds that had failed `PROGRESS` have other schedules today and pass, which shows nothing. The two untraced ones were replayed on 0.5.0, without `--catalog`:

| Seed | Cause | Change |
|---|---|---|
| 45046346 | A member stayed 2 s behind the others, and before the stored time. | [Fixed](running-time-stays-before-stored-time.md). |
| 45045032 | Of the quorum's four clocks, two were 53 minutes slow and one 7 minutes fast. Cluster time followed the fast one 3 s after the restart, and the probe was refused until 4.6 s. | None. Most clocks were wrong at a start, which is outside the fault model. |

## The sweeps of 0.6.0

| Options | First seed | Seeds | Failures |
|---|---|---|---|
| `--catalog --epochs` | 60,000,001 | 15,000 | 0 |
| `--epochs` | 61,000,001 | 18,000 | 0 |
| `--catalog` | 62,000,001 | 6,000 | 0 |
| None | 63,000,001 | 9,000 | 0 |
| None, and only seeds with steps to wrong clocks, on 3792968e | 64,000,001 | 3,500 | 0 |
| `--epochs`, and also with `--catalog`, on 031628b1 | 70,000,001; 71,000,001 | 20,000; 17,000 | 0 |
| The same on bb062f29 and 06e1d84a | The following ones | 10,000; 8,000 | 0 |
| The same on c7548a26, the last change to the product | 80,000,001; 81,000,001 | 4,000; 3,000 | 0 |
| `--catalog`, and none, on c7548a26 | 82,000,001; 83,000,001 | 2,000 each | 0 |

The first four ran on e65c568a and two later builds, up to 3792968e, before changes to admission, the links and the replay of long logs. A regression seed
[failed](slow-peer-moves-timestamps-ahead.md) after those. The 15,000 on bb062f29 missed [a crash loop](epoch-waits-for-executor.md) that a reviewer (a model) found by reading. Seeds with `--epochs` have no wrong clocks.

Three checks that had been loosened stay as they are. Each ran in its strict form on 031628b1, and the seeds that failed pass the current one.

| Strict form | Seeds | Failures | Why it is wrong |
|---|---|---|---|
| The operator acts on an epoch that one member has started, not f+1 | 2,208 from 70,000,001, with `--epochs` | 70000929 | One replica grew to three. Its disk was wiped when only it had started the new epoch, and the two learners then waited for it. That is one lost disk with f=0, and `EpochAdmin` had not reported success. |
| A full store gets no `StoreCredit` | 1,119 from 71,000,001 | None, but both cases of `FullLaggardSimulationTest` | It forbids [votes that the only quorum needs](store-limit-check-kept-exemptions.md), and the documented reserve. |
| `PROGRESS` allows 5 s on any route | The same | 71000037, 71000111, 71001061 | Their quorums were connected over three, four and two hops of up to 125 ms, and the promise excludes round trips above 250 ms. Each attempt must still be executed or refused within 5 s. |
