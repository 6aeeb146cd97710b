# A replica's host or peer port could not change

**Found by** two independent testers (models), on the build d081118.

**Symptom.** A replacement for a dead machine stayed `REJOINING` at its new address. A replica with a new `peer_port` stayed `STARTING`. In both cases
`status --wait` exited with 4, so the rolling restart never reached a peer.

**Cause.** Peers learn an address only at their start, and the runbook restarted a peer only while every replica served.

**Fix.** `status --wait` has `--except NAME`, and a runbook gives the order: one peer, the moved replica, the rest. The first peer relays for the others,
so only one restart happens with a replica missing.

**Cost.** One option. With a dead machine, three of five serve during one restart.

**Test.** `AddressChangeTest`. On five processes with TLS and UDP, one run each: the old order blocked. In the new one all 653 holds (new host) and all 428
(new port) of a retrying client executed, the slowest in 1.04 s.
