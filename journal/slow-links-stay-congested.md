# Very slow peer links stayed congested after an overload

**Found by** an independent tester (a model).

**How it showed.** With 280 KB/s into each replica, 10,000 commands/s ran for 3 s. The cluster then refused every command:
for 32 s until the limit was lifted in one run, and for 26 to 47 s in another. At 50 commands/s under the same limit, all executed.

**Cause.** The datagram streams do not slow down to such a path, so it keeps dropping 30 to 60% of what they send. Counters in a patched build showed:

| What fills the links | Why |
|---|---|
| At least 100 KB/s per stream, so 400 KB/s on `CONSENSUS` alone | That is the minimum of `RateController`. It also raises the limit again, since it takes a queue of over 2.3 s for other traffic's, and tolerates 8 lost datagrams per sample. |
| Retransmissions of datagrams that are up to 30 s old | While acknowledgments arrive, a stream abandons nothing until its window is full. |
| Repair datagrams, at up to three times the bytes of the messages | One follows every 4 ms after each small message, whatever the congestion. 50 commands/s thus take about 300 KB/s. |

A message needs all its datagrams, so the large answers to Pull and Recover come late. Pulls continue for the whole time, and add to the backlog.

## What failed for 0.5.0

One run per row, of five processes on 16 otherwise idle cores. The time counts from the end of the overload until all five serve.

| Change | Time | Why it was not kept |
|---|---|---|
| None | Over 35 s | |
| No repair datagrams in pauses while the path has a queue, or the limit is below 340 KB/s | Over 35 s | It fixes only the third cause. |
| That, and `CONSENSUS` abandons datagrams after 3 s | 8 s | Large messages no longer cross a slow link. In virtual time, 100 KB/s with 50% loss delivered 0 of 20 messages of 100 KB, against all 20. Two tests of `StreamTest` fail. |
| The first change, a minimum of 30 KB/s, and a queue with heavy mean loss always counts as congestion | 15 s | The first test below still fails. It also changes how fast links back off after an outage, which was not measured. |
| All of them | 10 s | As above. |

## Fix

The attempts above missed that the controller had almost no samples. With heavy loss, or at a low limit, a slow stream's acknowledgments are over 45 ms apart, which counted as an outage.
My first version lowered the minimum alone, and left streams at it for good: their own pacing looked like an outage too.

| Change, for streams below 400 KB/s | Why |
|---|---|
| Gaps of up to 500 ms count as samples while there is a queue, and the pacing interval is never a gap | See above |
| A queue with over 15% loss is the stream's own, and lowers the limit to the delivered rate in one step, down to 15 KB/s | From 30 MB/s, steps of a third took 3 s |
| No repair datagrams after backing off for a queue | They were up to three quarters of the bytes |
| A burst is at most 100 ms of the limit | 160 KB overflowed the queue again |
| Afterwards, the limit regains its proven rate in fourfold steps | With doubling, `urgentStreamClearsItsBacklogSoonAfterCongestion` failed |

Nothing is abandoned, so large messages still cross. The bursts of any stream with a limit below 1.6 MB/s shrink; faster streams are unchanged.

`bench` repeated the first case on five processes, at load averages of about 90 to 130:

| 280 KB/s, 10,000 commands/s for 3 s | Refusals end after the overload | Unknown | Slowest answer, with retries |
|---|---|---|---|
| Before | Not within 42 s | 18,735 | 10.5 s |
| A version that applied the rules at any rate, and regained by doubling | 3 s | 0 | 6.3 s |
| The fix | 7 s | 3 | 9.5 s |
| Also with [the rule for longer routes](lossy-reroute-throttles-links.md) | 5 s | 0 | 7.8 s |

Each row is one run. The last three executed 11,600 to 19,900 commands, so they do not compare those versions.

**Cost.** On such a path, a lost datagram waits for its retransmission.

**Tests.** In `SharedBottleneckTest`, `congestionEndsOnPathBelowSumOfMinimumRates` was expected to fail, and `streamsDeliverTheirBacklogOnVerySlowPath` is new.

## Left open

- **Answers during the overload can exceed 5 s,** as above. Admission has let in more than the path carries in that time before any delay shows.
  The simulator's links report their whole queue to admission and drop what is 1 s old, and there the same load took at most 2.4 s. The transport reports only what has not entered a stream's window.
  It delivered messages up to 6.9 s late where the path allows 2.4 s, so `overloadOnSlowPathDelaysNoMessageByFiveSeconds` is expected to fail. Reporting the window's age was not tried: a lossy link would look like a queue.
- **A transfer beside a buffer of 30 ms** delays some consensus messages by 1.4 to 2.1 s at 5 MB/s, in four seeds; without it, by 0.7 s. Bursts of 2 ms for `BULK` left 1.8 to 2.0 s, so the loss comes from its probing.
  `transferDelaysNoUrgentMessageByOneSecondAtShallowBuffer` is expected to fail.
- **A policer that passes bursts** has no queue, and gives the same acknowledgments as a flapping path, for which `OutageTest` requires the full rate. No fix was tried.
  `streamSlowsDownForPolicerThatPassesBursts` is expected to fail.

**After an outage.** Another independent tester (a model) cut links of 400 KB/s for 3 s at 1,500 to 3,000 commands/s, which they barely carried. In five of five
episodes on busy cores, commands submitted after the heal took 6.0 to 11.5 s. That case was not traced.
