# Peer addresses and the peer port

## Names that move

The transport looked up only unresolved addresses, but the server and embedding programs pass resolved ones. A replica
therefore kept a peer's first address for ever, and logged no failed connection (`MovedHostTest`).

| Option | Result |
|---|---|
| Pass unresolved addresses from the configuration | Rejected: embedding programs keep the fault. |
| Wait for a lookup before each attempt | Rejected: a DNS outage would stop reconnects to peers that never moved. |
| Connect to the last known address, and look the name up in the background | Chosen. A move costs one more failed attempt. |

The JVM and gRPC each cache an address for 30 s. The launcher lowers both to 1 s. The libraries change no JVM-wide
setting; the client instead discards a failed channel's resolver, and gRPC's cache with it.

## A wildcard address

A UDP socket on `0.0.0.0` replies from the address that the route selects. A sender that had connected to another address
dropped every acknowledgment. Accepting them from any source was rejected, because a stateful firewall would still drop
them. The listener binds one UDP socket for each local address on which an authenticated peer's TCP connection arrives.

The first test sent 8 MiB and passed without the fix, because a stream sends 22 MB before it needs an acknowledgment.

## Unfinished handshakes

The limit was 256, and the oldest was closed, so 300 idle connections closed a peer's handshake (`PeerListenerTest`). A
lower limit alone makes that easier, and a limit per host fails against many hosts. The limit is now 32, and eviction
prefers hosts that are not peers, then the host with the most handshakes, then connections that have sent nothing.
A sustained flood can still delay a peer if it sends data from that peer's own address, or comes from many hosts while
NAT hides the peer's address. Established connections are not affected.
