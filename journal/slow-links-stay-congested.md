# Very slow peer links stay congested after an overload (open)

**Found by** an independent tester (a model).

**How it showed.** With 280 KB/s into each replica, 10,000 commands/s ran for 3 s. The cluster then refused every command:
for 32 s until the limit was lifted in one run, and for 26 to 47 s in another. At 50 commands/s under the same limit, all executed.
[Sizing](../docs/sizing.md#what-to-provide) has the times at other bandwidths.

**Cause.** The datagram streams do not slow down to such a path, so it keeps dropping 30 to 60% of what they send. Counters in a patched build showed:

| What fills the links | Why |
|---|---|
| At least 100 KB/s per stream, so 400 KB/s on `CONSENSUS` alone | That is the minimum of `RateController`. It also raises the limit again, since it takes a queue of over 2.3 s for other traffic's, and tolerates 8 lost datagrams per sample. |
| Retransmissions of datagrams that are up to 30 s old | While acknowledgments arrive, a stream abandons nothing until its window is full. |
| Repair datagrams, at up to three times the bytes of the messages | One follows every 4 ms after each small message, whatever the congestion. 50 commands/s thus take about 300 KB/s. |

A message needs all its datagrams, so the large answers to Pull and Recover come late. Pulls continue for the whole time, and add to the backlog.

## What failed

One run per row, of five processes on 16 otherwise idle cores. The time counts from the end of the overload until all five serve.

| Change | Time | Why it was not kept |
|---|---|---|
| None | Over 35 s | |
| No repair datagrams in pauses while the path has a queue, or the limit is below 340 KB/s | Over 35 s | It fixes only the third cause. |
| That, and `CONSENSUS` abandons datagrams after 3 s | 8 s | Large messages no longer cross a slow link. In virtual time, 100 KB/s with 50% loss delivered 0 of 20 messages of 100 KB, against all 20. Two tests of `StreamTest` fail. |
| The first change, a minimum of 30 KB/s, and a queue with heavy mean loss always counts as congestion | 15 s | The first test below still fails. It also changes how fast links back off after an outage, which was not measured. |
| All of them | 10 s | As above. |

The fourth row passes the other tests of the streams, and is the one to continue from. Untried: abandon old datagrams only if their message is small.

**Tests.** In `SharedBottleneckTest`, `congestionEndsOnPathBelowSumOfMinimumRates` (45% dropped 5 to 10 s after the overload) and
`repairSymbolsDoNotCongestPathBelowSumOfMinimumRates` (23%) failed. The second passes since [tail repairs](closing-repairs.md) follow every 5 ms instead of 4; the first is expected to fail. The same traffic passes on faster paths.
They show the congestion of the streams, without the protocol above them.

**After an outage.** Another independent tester (a model) cut links of 400 KB/s for 3 s at 1,500 to 3,000 commands/s, which they barely carried. In five of five
episodes on busy cores, commands submitted after the heal took 6.0 to 11.5 s. That case was not traced.
