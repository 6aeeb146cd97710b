# The hedge window took delay and jitter for transfer time

**Found by** an independent tester (a model). It was a regression of the [hedge window](hedge-window.md).

**How it showed.** The link to the nearest replica fell to 15 KB/s under 2,000 commands/s. When the other links' round trips also rose by 110 ms,
2,754 of 26,000 commands took over 5 s, and 1,587 ended as unknown. With up to 30 ms of jitter each way, 1,839 took over 5 s.

**Cause.** All of a pong's delay above the minimum round trip counted as transfer time, and the first round often had one command. The window stayed
at a few commands, with pauses of up to 1.5 s.

**Fix.** A paced round also starts with a ping, and the spacing of the two pongs caps the transfer time. The cap is at least 25 ms, since a
retransmission can deliver both together. A round may always have a tenth of the last second's answers, so that jitter is a small part of its measurement.
In the tester's script, all commands now execute, within 3.1 s.

**Cost.** One more ping per paced round, and larger first rounds on a shared uplink. Where that uplink is slower than the load, commands miss 5 s with
and without the fix. At 90 KB/s, four runs left 0 to 401 unknown before, and 0 to 741 after. At 150 KB/s, which carries the load, both took 2.9 s.

**Test.** `VariableDelayTest`.
