# One-way links carried nothing after a restart

**Found by** an independent tester (a model). Five replicas, each of which heard only its predecessor, served. After a reboot of all, they stayed `REJOINING`
until the links were repaired. The runbook promised service.

**Cause.** The keys of a link come from a TLS handshake over TCP, which needs both directions. By reading, such a ring also stopped without a restart, since a stream
without acknowledgments is closed after five minutes. The simulator has no handshakes, and the emulation's tests cut links only after they had connected.

| Option | Verdict |
|---|---|
| Relay the handshake over authenticated links | In a ring that has just started, there is none. |
| Signed announcements of ephemeral keys | A new security protocol, with its own rules against replays. This had been taken for the only way, so 0.5.0 left the bug open. |
| **The same handshake over unauthenticated datagrams** | TLS does not trust what carries it. Chosen. |

**Fix.** When TCP times out, the link also opens a `Tunnel`: a small reliable byte stream in datagrams to the peer port. Requests take the link itself, and every replica floods the replies to
its peers. The handlers of a TCP connection run on it unchanged, so certificates, the hello and the keys are checked as before. Keepalives through the tunnel replace the missing acknowledgments,
which also reveals a restart of the receiver. TCP is retried meanwhile, and replaces the tunnel.

A replica of 0.5.0 takes these datagrams for those of an unknown stream, and ignores them. A ring thus needs the new release on all its replicas, under either cluster version.
A wildcard address now keeps its UDP socket, which it used to close until a peer had connected.

**Forged datagrams** are as harmless as forged TCP segments: they can end a tunnel whose random ID they know. Replies go only to members' addresses, a replica handles at most 250 KB/s of them,
and tunnels have their own limit of open handshakes.

**Cost.** A tunnel starts 1 s after TCP, and takes three rounds of the ring. Each then floods up to eight small datagrams per second. A link to a silent machine sends four.
The TCP carrier still needs both directions.

**On processes,** five replicas with TLS ran in network namespaces, whose firewall left only the ring. After a reboot of all they served, also with `--listen 0.0.0.0`, and again after a restart of one
and after the repair. With 0.5.0, none was ready after 40 s. The load average was above 120, so the runs give no useful times.

**Tests.** `EmulationTest.replicasThatStartInRingOfOneWayLinksReachEachOther` was expected to fail. It now checks every pair and lane, and waits instead of counting attempts. `TunnelTest` is new.
