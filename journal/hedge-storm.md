# Hedges saturate a slow client uplink

**Found by** an independent tester (a model) on d081118, whose script was lost.

**How it showed.** Five replica processes with TLS, and one `BatchClient` behind a `tc` limit of 1 Mbit/s for all its connections. It
sent 30,000 commands at 3,000/s, in bursts. One run each, on a busy machine:

| Burst | Before: unknown outcomes, attempts | After: unknown outcomes, attempts, slowest |
|---|---|---|
| 300 | 0, 30,000 | 0, 30,000, 30 ms |
| 1,500 | 12,000, 250,500 | 0, 33,000, 631 ms |
| 1,500, with both hedging timeouts at 9 s | 0, 30,000 | 0, 30,000, 282 ms |
| 6,000 | 15,952, 287,712 | 0, 42,000, 2,395 ms |

**Cause.** A ping that waits 40 ms behind a burst looks like a silent replica. The client then sends every outstanding command
again over the same link, which delays the next replica's ping in turn.

**Fix.** Two failed replicas explain two silences; `CongestionDetector` takes a third as a sign of the client's own link. Silence then
needs 2 s more, and another replica's answer to a later message. Separately, `attemptTimeout` no longer hedges a command while
its replica still answers earlier messages.

**What failed.** The 2 s alone: three copies of a burst of 1.2 s exceed them, and the storm resumed. Ending the congestion 5 s after the last
silence: a draining backlog has no silence, so the next burst was tripled on top of it. Late answers now prolong it.

**Cost.** A replica that falls silent within 5 s of such a series, as when two replicas keep pausing, is left after 2 s instead of 40 ms.
Broken streams and hedging advice still act at once.

**Left open.** The first burst was still sent up to three times, until the [hedge window](hedge-window.md).

**Test.** `SlowUplinkTest`.
