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

**Not fixed:** seeds 84090 (n=8) and 86226 (n=7) on fcf7e23, the only failures among its 100,000. In both, the replicas outside the quorum keep failing, and the
prefixes of several of them get stuck one after another. Each costs 1 s before it counts as stuck, and more if its first
ballot fails; the sum passes 5 s for a command that was first refused. Abstaining from a coordinator as soon as it
lags, rather than only when it is silent, is the next thing to try.

## Memory

The sender of a snapshot kept all later instances for 10 s after the last request, even a late duplicate from a peer that
was up to date (2 of 40,000 seeds). It now releases them as the peer's prefixes advance.
