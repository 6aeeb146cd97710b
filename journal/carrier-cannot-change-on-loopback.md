# `peer_carrier` could not change on loopback

**Found by** two independent testers (models), on the build d081118.

**Symptom.** In a rolling change to or from `"udp"`, the first restarted replica stayed `STARTING`.

**Cause.** On a loopback address, a replica bound its UDP socket only if its own carrier was UDP. The sender chooses the carrier.

**Fix.** The socket is bound when the first peer asks for datagrams, as it already was for a wildcard address.

**Cost.** None.

**Test.** `PeerListenerTest.replicasWithDifferentCarriersConnectOnLoopback`. Both testers' scripts pass.
`HandshakeTest.reportsPeerThatDoesNotAnswerOnUdp` had used this bug to block UDP. It now uses a TCP proxy, with the same assertion.
