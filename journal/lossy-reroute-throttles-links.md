# A longer route with loss throttled the peer links

**Found by** an independent tester (a model), in the review of [the fix for slow links](slow-links-stay-congested.md), which caused it. No release had it.

**How it showed.** The round trip rose from 60 to 300 ms, with 20% loss and no bandwidth limit. Only 8 to 12% of 120 commands/s executed afterwards.

**Cause.** The base delay keeps the old route's value for up to 60 s, so the path seemed to have a queue that overflowed. That rule, unlike the one for a queue without loss, never gave up,
and lowered each stream to 15 KB/s. The streams' tests changed the delay or the loss, but never both.

**Fix.** If the delay has not fallen by 40 ms within 1.5 s of backing off, it becomes the base delay, and the stream probes again from 400 KB/s.

**What failed.** With that alone, four streams on a path of 150 KB/s took each other's queue for a route, and dropped 60 to 77% again. A queue that has drained in the last 8 s therefore counts as real.

The largest backlog of one stream in the 22 s after such a change, in seconds of its messages, over four seeds in virtual time:

| Messages and loss | Before the fix for slow links | With it | Now |
|---|---|---|---|
| 15 KB/s, 20% | 0.2 | 1.2 to 3.2 | 0.6 to 0.8 |
| 15 KB/s, 50% | 0.2 to 0.3 | 9 to 12 | 0.9 to 2.1 |
| 100 KB/s, 20% | 1.3 to 1.7 | 7 to 12 | 0.7 to 0.8 |
| 100 KB/s, 35% | 3.5 to 6.4 | 16 to 18 | 1.0 to 1.7 |

**Cost.** A stream still backs off once after such a change, which the first two rows show. The tester's script had 37 refusals in the first 5 s, and then executed its whole load.

**Test.** `SharedBottleneckTest.streamKeepsItsRateOnLongerRouteWithLoss`.
