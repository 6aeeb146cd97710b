# The Java client guessed whose link was slow

**Found by** independent testers (models), as what the fixes for [hedge storms](hedge-storm.md) and
[one slow link](client-stays-on-slow-link.md) left open.

**How it showed.** With very slow links to two replicas, commands ended as unknown beside three healthy replicas. A burst that
occupied the client's own uplink for seconds was sent up to three times, with the same result.

**Cause.** A backlog in the uplink and one in a replica's link look the same until something is sent on another connection. The client
guessed, and then copied the whole backlog or none of it.

**Fix.** `Hedger` copies commands that may be in transit through a `HedgeWindow` per target: one probe, and then what that link has been measured to
deliver. A free link takes the backlog in a few round trips, and a shared one gets few copies. This replaces `isBehindSharedQueue`.
`CongestionDetector` now only extends the silence timeout.

Five replica processes, `tc` limits, and client round trips of 0 to 200 ms. One run each; unknown outcomes, and the slowest answer:

| Case | 46b72ee | After |
|---|---|---|
| Two links of 48 kbit/s, 1,000 commands/s | 50, 9.5 s | 0, 2.8 s |
| The same links, bursts of 3,000 in batches of 20 | 0, 0.5 s | 0, 4.1 s |
| One link of 240 kbit/s, 2,000/s | 0, 2.1 s | 0, 2.3 s |
| Kill; pause; two paused, at 20,000/s | 0, 354; 358; 509 ms | 0, 356; 354; 510 ms |
| A burst of 20,000 from an idle client to a paused replica | 0, 399 ms | 0, 602 ms |
| Overload of 3,000,000/s with a pause, by `bench` | 0, 2.5 s | 0, 3.3 s |
| Uplink of 1 Mbit/s, bursts of 12,000, fair queue (busy cores) | 11,424, 9.6 s | 0, 3.3 s |
| The same, bursts of 18,000, FIFO of 1 MB (busy cores) | 13,472, 9.6 s | 0, 4.6 s |

**What failed.** A late pong first counted as delivery, which exempted its whole backlog from the window just before the
answers came: 1.22 attempts per command instead of 1.06.

**Not built.** A window for first attempts would delay every burst of a healthy client.

**Cost.** Rows 2 and 5. A probe that lands on a second slow link waits another `attemptTimeout`. A shared uplink carries about 7% more
commands while its backlog exceeds `attemptTimeout`. Scheduling delay counts as transfer time, so the window opens slowly on starved cores: at a
load average of 300, rows 1 and 2 missed 5 s with both clients.

**Tests.** `SlowUplinkTest`. `copiesNoBacklogDuringCongestion` required no copy in a case that the client cannot tell from
`hedgesBurstOnSlowLinksWithoutLaterCommands` without one, and its links were not shared. `leavesAFairlySharedUplinkToTheOriginals`
replaces it: on a shared link at 86% load, copies and latency may each grow by under 10%.
