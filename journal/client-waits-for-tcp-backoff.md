# With a long `requestTimeout`, the client waited for TCP's backoff

**Found by** an independent tester (a model). With a timeout of 60 s and links that dropped every packet for 32 s, commands took up to 27 s
after the links had healed. With the default of 10 s they took 0.9 s.

**Cause.** The client kept a silent connection for `requestTimeout`, and TCP's retransmission timer had backed off to 26 s.

**Failed fix** (3470c93). After 2 s of silence, the client opened a second connection as a probe, and replaced the silent one after 10 s if that failed.
Another independent tester (a model) broke it twice. On an uplink of 2 to 3 KB/s with a deep queue, the client's own burst failed the probe: 70 to 99% of
commands that had executed within 24 s ended as unknown. And one successful probe early in an outage brought back the delay, at 28 s. It was undone, since
unknown outcomes are worse than the delay.

A fixed limit of 10 s would likewise interrupt every batch that needs longer on a slow link.

**Fix.** The client no longer decides whether the link is dead or slow. After 10 s of silence it opens a standby stream on a new connection, and replaces that every 10 s. If the old stream answers first, the standby is cancelled.
If the standby does, it takes over and the open commands are hedged, but the old stream stays open for their answers. Nothing changes with the default timeout.

**On processes,** a firewall dropped all of the client's packets for 32 s. Its 32 commands completed 0.8 s after the repair, and 21.5 s with the client of 0.5.0.

**Cost.** On a link that is only slow, a handshake per replica every 10 s, and a second copy of the commands if a standby gets through.

**Tests.** In `StreamTimeoutTest`, `replacesConnectionAfterTenSecondsIfTheLinkDropsPackets` was expected to fail. `keepsSlowConnection` forbade a new connection, and now requires the old one's answer instead.
`repeatsCommandOnNewConnectionAfterLongOutage` and `acceptsAnswerOfSlowConnectionAfterItsReplacement` are new.
