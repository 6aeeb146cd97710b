# The Java client guessed whose link was slow

**Found by** independent testers (models), as what the fixes for [hedge storms](hedge-storm.md) and
[one slow link](client-stays-on-slow-link.md) left open.

**How it showed.** With very slow links to two replicas, commands ended as unknown beside three healthy replicas. A burst that
occupied the client's own uplink for seconds was sent up to three times, with the same result.

**Cause.** A backlog in the uplink and one in a replica's link look the same until something is sent on another connection. The client
guessed, and then copied the whole backlog or none of it.

**Fix.** `Hedger` copies commands that may be in transit through a `HedgeWindow` per target: one probe, and then what that link has been measured to
deliver. A free link takes the backlog in a few round trips, and a shared one gets few copies. This replaces `isBehindSharedQueue`.
New commands avoid a link until it has delivered its backlog. `CongestionDetector` now only extends the silence timeout.

Five replica processes, `tc` limits, and client round trips of 0 to 200 ms. Unknown outcomes, and the slowest answer of each run.
Only the kill and the last row were rerun after overloads became exempt.

| Case | 46b72ee | After |
|---|---|---|
| Two links of 48 kbit/s, 2,000 commands/s in batches of 2 | 2,882, 9.5 s | 0, 4.7 and 4.3 s |
| The same links, bursts of 3,000 in batches of 20 | 0, 0.5 s | 0, 1.2 s |
| The same links, batches of 1,500 | 0, 0.6 s | 0, 2.4 s |
| One link of 240 kbit/s, 2,000/s | 0, 2.1 s | 0, 2.3 s |
| Uplink of 1 Mbit/s, bursts of 12,000 | 0, 8.5 s | 0, 3.5 s |
| The same, bursts of 18,000, FIFO of 1 MB | 13,472, 9.6 s (busy cores) | 0, 4.6 s |
| A burst of 20,000 from an idle client to a paused replica | 0, 399 ms | 0, 791 ms |
| Kill at 20,000/s | 0, 354 ms | 0, 352 ms |
| Pause at 20,000/s | 0, 358 ms | 0, 413 ms |
| `bench` at 3,000,000/s | 0, 2.4 s | 0, 2.6 s |
| The same with a pause | 0, 2.5 s | 0, 3.1 and 3.1 s; not traced |

**What failed.** A late pong first counted as delivery, which exempted its whole backlog from the window just before the
answers came: 1.22 attempts per command instead of 1.06. While new commands returned to a slow link as soon as its backlog was hedged, and
every round had a pause, row 1 left 1,924 unknown. With the window in an overload, the last row took 3.3 and 4.1 s.

**Not built.** A window for first attempts would delay every burst of a healthy client.

**Cost.** Rows 2, 3 and 7. A probe that lands on a second slow link waits another `attemptTimeout`. A shared uplink carries 7 to 16% more
commands while its backlog exceeds `attemptTimeout`. Scheduling delay counts as transfer time, so the window opens slowly on starved cores: at a
load average of 300, rows 1 and 2 missed 5 s before and with the first version of the window.

**Tests.** `SlowUplinkTest`. `copiesNoBacklogDuringCongestion` required no copy in a case that the client cannot tell from
`hedgesBurstOnSlowLinksWithoutLaterCommands` without one, and its links were not shared. `leavesAFairlySharedUplinkToTheOriginals`
replaces it: on a shared link at 86% load, copies and latency may each grow by under 10%.
