# One-way links carry nothing after a restart

**Found by** an independent tester (a model). Five replicas, each of which heard only its predecessor, served. After a reboot of all, they stayed `REJOINING`
until the links were repaired. The runbook promised service.

**Cause,** by reading the code. The keys of a link come from a TLS handshake over that link, which needs both directions.

**Not fixed.** A fix would relay the handshake, but in such a ring no authenticated link exists to carry it. It needs datagrams that are signed without a session,
which is a new security protocol. The runbook now states the case.

**Test.** `EmulationTest.replicasThatStartInRingOfOneWayLinksReachEachOther` is expected to fail.
