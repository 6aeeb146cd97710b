# Peer links through cuts, pauses and overload

## Problem

Peers give up on a silent replica within tens of milliseconds, so any silence that the transport adds is a fault of its own. The
[emulation on datagrams](datagram-emulation.md) and the simulated path (250 ms round trip, 2.5 MB/s) showed these:

- The first fresh message after a cut of 50 ms, 400 ms or 2 s took 440, 438 and 626 ms, where the path takes 125 ms.
- After 3 s without acknowledgments the connection was replaced. That costs three round trips, and made a one-way cut two-way.
- After 20 pauses of a receiver with a small socket buffer, messages were up to 5.9 s late.
- `overload` had a slowest answer of 8.5 s.

## Options

The first two have one cause: the stream lay below TLS, which can neither skip nor reorder a byte.

| Option | Verdict |
| --- | --- |
| Retransmit the oldest symbols blindly during silence | Not built. The whole backlog still precedes the first fresh message. |
| A new TLS session after each outage | Not built. The JDK has no 0-RTT, and a one-way cut allows no handshake. |
| DTLS or QUIC datagrams | Not built. The JDK has only DTLS 1.2; QUIC needs native code and adds its own congestion control. |
| **AES-GCM per datagram, with keys exported from the TLS session** | Also authenticates headers and acknowledgments. Wire bytes per message byte at 1% loss are 1.31; they were 1.28 before TLS records and frame headers. |

## What each change gains

Figures are delays above the path's own, in virtual time unless a scenario is named.

| Change | Before | After |
| --- | --- | --- |
| Messages overtake a gap after 10 ms, and precede retransmissions: after a cut | 313 to 501 ms | 10 ms |
| The same: p99 at 1% loss in bursts of 20 | 269 ms | 20 ms |
| An interruption of over 45 ms is no rate sample: worst of 36 patterns of repeated cuts or pauses | 5,856 ms | 1,085 ms |
| A full window abandons symbols older than 1 s: the same patterns | 1,085 ms | 10 ms |
| An initial limit of 30 instead of 12 MB/s: a step from idle to 400,000 commands/s on one link | 156 ms | under 35 ms |
| `BULK` tries a higher rate for one sample only: consensus p99 on a shared path of 10 MB/s with a 250 ms buffer | 138 to 222 ms | 82 to 100 ms |
| The same at 30 MB/s | 212 to 250 ms | 102 to 174 ms |
| `BULK` doubles again once it passes the limit of any earlier congestion: 100 MB after a bottleneck of 7 or 10 MB/s ends | 7.5 to 10.5 s | 5.2 to 8.9 s |
| Symbols are kept for 3 s of silence instead of 1 s: lag of the cut-off replica in `flapping` | 2.8 s | 1.4 s |

The short trials cost `BULK` 170 ms on a transfer of 27 MB. A trial without the two acknowledgment intervals cost 590 ms.

A thread and a receive socket per peer were measured only together with overtaking and with client credits. `overload` then had a
slowest answer of 4.2 and 4.5 s in two runs instead of 8.5 s, and executed 989,000 and 950,000 instead of 606,000 commands/s. The machine's
UDP sockets still dropped 15,000 and 63,000 datagrams. The price is wake-ups: at 400,000 commands/s the four threads use 30% more CPU than the former two.

## Wrong guesses

- **Long cuts collapse the rate.** One does not. Repeated short pauses did, since each added to a congestion total that decays slowly.
- **A short silence timeout keeps stale data out of the way.** Once fresh messages go first, stale ones cost little, and retransmitting
  them is faster than catch-up.
- **Fresh messages can always take two thirds of the rate.** A saturated link of 1 MB/s then delivered only 0.59 MB/s of whole messages.
  Under saturation, retransmissions therefore get half.
- **System calls limit the threads.** Netty's epoll transport already uses `sendmmsg` and `recvmmsg`, and each thread used 20% of a core
  in `overload`. Segmentation offload was not built: it needs a fallback for devices that refuse it.

## Left open

- `BULK` still delays consensus on a shared bottleneck, because it learns of a queue one round trip late. With a 30 ms buffer, some
  messages are lost repeatedly and take over 1 s.
- A policer that passes traffic in bursts more than 45 ms apart looks like a flapping path, so the sender does not slow down for it.
- A restarted process needs three round trips to connect.
