# With a long `requestTimeout`, the client waited for TCP's backoff

**Found by** an independent tester (a model). With a timeout of 60 s and links that dropped every packet for 32 s, commands took up to 27 s
after the links had healed. With the default of 10 s they took 0.9 s.

**Cause.** The client kept a silent connection for `requestTimeout`, and TCP's retransmission timer had backed off to 26 s.

**Fix.** After 2 s of silence, a client with a timeout above 10 s opens a second connection as a probe. If that fails, it replaces the silent
one after 10 s, as at the default. A fixed limit of 10 s would instead interrupt every batch that needs longer on a slow link.

**Cost.** One handshake per silence of 2 s. A link that queues packets for over 5 s fails the probe too, and then gets only 10 s of silence.

**Limit.** If old connections drop packets while new ones work, as after a NAT has lost its state, the probe succeeds. That looks like a slow
link, so the client still waits for `requestTimeout`.

**Test.** `StreamTimeoutTest`.
