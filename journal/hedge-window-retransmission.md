# One retransmission paused a hedge window for up to 5 s

**Found by** an independent tester (a model), as what the [fix for jitter](hedge-window-jitter.md) left open.

**How it showed.** The link to the nearest replica fell to 80 KB/s under 8,000 to 12,000 commands/s, with one replica down and 1 to 2% packet loss
on the other links. Commands took up to 6.4 s, although those links carried the load.

**Cause.** A retransmission or a slow-start step between a round's two pings counts as transfer time, and the pause was 15 times that. All three
targets could pause at once.

**Fix.** After a round that was over twice as fast as the client's answers, the next pause is at most 60 ms. The limit doubles with each
further slow round. Without such a round, pauses are as before.
At 14,000 commands/s and 2% loss, 3 of 7 runs took over 5 s before, and at most 6.2 s. With the fix, 7 took at most 3.6 s.

**What failed.** In virtual time, a short first pause without an earlier fast round flooded the shared uplink of
`leavesAFairlySharedUplinkToTheOriginals`: over 1,000 of 3,000 commands ended as unknown with a first limit of 250 or 500 ms.
A limit of 250 ms after a fast round left 5.1 s in the new test.

**Cost.** A round that only seems fast allows about four more rounds on a shared uplink. With bursts at about 70% of a shared 1 Mbit/s, on busy
cores, the client sent about as many bytes as before, and commands missed 5 s with and without the fix.

**Left open in 0.5.0.** A window whose first round had a retransmission still paused fully, as did those with many slow rounds in a row. In virtual time, with
one in 600 hedges retransmitted, 16 of 16 runs missed 5 s before and none after; with one in 300, 16 before and 5 after.

**The second fix.** Pauses protect a shared uplink, but a round's duration cannot tell that from loss. The connections' rates can: on a shared uplink, the one with the backlog delivers at least as much as any other.
So rounds have no pause while another replica gives twice as many answers as the slow one, plus the size of its oldest batch, which may be in transit. An overload is exempt, since credits then set the rates.
It was tested in virtual time only. `SlowUplinkTest`, with its shared uplinks, passes unchanged.

**Tests.** `SlowLinkBacklogTest.hedgesBacklogDespiteRetransmissions` (6.4 to 7.0 s without the fix) and `HedgePauseTest`.
`hedgesBacklogIfEveryRoundHasARetransmission` fails without the second fix.
