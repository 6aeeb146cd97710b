# Peer transport on a lossy network

## Problem

One late batch delays every command on the replica that waits for it. A link carries 2.5 MB/s, about 2,500 packets a
second, so 1% loss means 25 losses a second, and any design that repairs a loss in one round trip is always waiting.
The goal was a p99.9 within 30-50 ms of the link delay at 1% loss.

## Experiment

`TransportBenchmark` with TLS between pairs of 4-core virtual machines, 250 ms round trip, MTU 1500, real independent
packet loss, 30-60 s a run. Cells are p99 / p99.9 in ms above the least delay seen, for the worse direction of the worst
run. The datagram stream and BBR ran at least three times, the others once. The machines' tunnels add noise.

| Candidate | No loss | 0.1% | 1% | 5% | Wire bytes | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| TCP, CUBIC | 16 / 24 | 13% delivered | 2% delivered | 1% delivered | 1.1x | 0.2-0.3 |
| TCP, BBR by socket option | 353 / 487 | 571 / 667 | 628 / 714, once 98% delivered | 981 / 1230, once 54% delivered | 1.1x | 0.2-0.3 |
| 2 copies over 16 BBR connections | 21 / 344 | 105 / 260 | 298 / 455 | 444 / 625 | 2.2-2.4x | 0.4-0.6 |
| 3 copies over 32 BBR connections | 15 / 222 | 13 / 108 | 220 / 335 | 328 / 469 | 3.2-3.7x | 0.5-0.8 |
| QUIC (Netty, quiche), BBR, 64 streams | 4 / 6 | 53 / 251 | 253 / 324 | 457 / 667 | 1.1-1.3x | 0.3-0.5 |
| The same, 1,024 streams | 5 / 9 | 2 / 251 | 255 / 260 | 254 / 505 | 1.1-1.2x | 0.3-0.6 |
| **UDP with a sliding-window code** | 5 / 12 | 5 / 12 | 6 / 10 | 6 / 10 | 1.3-1.5x | 0.2-0.5 |

Commit d17af2c has the losing candidates. Relaying, Aeron and QUIC datagrams were not built. Relaying and Aeron repair
by detour or retransmission, and QUIC datagrams would have needed the same code and retransmission logic on top.

## Decision

The datagram stream, on Netty, for every peer that is not on loopback. Only error correction avoids the round trip. It
replaces TCP *below* TLS, so the JDK does all cryptography, and TCP still does connection setup and teardown. The price
is a codec, retransmission and congestion control of our own. They have no sockets or clocks, so tests run them in
virtual time.

Loopback stays on TCP, which loses nothing there and moves 64 KB per packet. At 25 MB/s on 20 links, three alternating
runs took 2.38, 2.58 and 2.19 cores before the change and 2.56, 2.36 and 2.52 after, on a machine with other load. The
cost is per message: 2.5 MB/s at the same message rate took 2.2-2.4 cores. A local cluster therefore does not exercise
the datagram code unless it asks for `Carrier.UDP`.

Switching to datagrams only after TCP reports loss was rejected without a build: the first loss after each quiet period
would cost a round trip.

## Wrong guesses and tuning

- **BBR was expected to be fine without loss.** Its p99 was 200-350 ms, probably from its periodic RTT probe, which cuts
  the window to four packets. CUBIC and BBR did not differ consistently on loopback.
- **A stock receive buffer was expected to need tuning.** With 208 KiB requested, p99.9 was 6-20 ms at every loss ratio.
- **Covering 128 symbols instead of 255** halves the coding work at high rates. In simulation it raised p99.9 for bursts
  of 10 packets from 40 to 242 ms, so it was reverted.
- **A rate limit closer to the used rate** (1.25 times instead of 3 on `BULK`) was meant to stop catch-up from delaying
  consensus. The consensus p99 still reached 150-370 ms in 5 of 12 runs, against 410-450 ms in 2 of 8. Reverted.
- **Echoing the datagram that triggered an acknowledgment** made reordering look like loss: with 30 ms of simulated
  jitter, `BULK` moved 7 MB in 5 s. It now echoes the newest datagram, and a test requires over 20 MB. This last change
  was checked in simulation and on loopback only.

## Congestion

The controller cannot treat 5% loss as congestion, so it watches one-way delay and heavy loss. Offered 2.5 or 6.25 MB/s
on a real 12 Mbit/s link, which carries 57 MB in a 38 s run, the sender emitted 64-73 MB including its start at full
rate. BBR emitted 59-61 MB.

Sharing a bottleneck between the lanes was the hard part. Simulated consensus p99 in ms, with unlimited catch-up
traffic, on a 10 MB/s link with 1% loss:

| Step | 250 ms buffer | 30 ms buffer |
| --- | --- | --- |
| The lanes differ only in thresholds | 2,989 | 12,152 |
| `CONSENSUS` waits 0.8 s before backing off; `BULK` steps are at most 25% | 839 | 2,447 |
| Any new standing queue counts; `BULK` steps grow slowly after congestion | 104-111 | 1,260-1,291 |
| `BULK` backs off to 0.6 instead of 0.85 | 112 | 670 |
| `BULK` steps grow by 5% instead of 10%; delay is the least of all datagrams | 71 | 836 |

On a real 80 Mbit/s link, the last two steps took that p99 from 793 ms to 247-326 ms. It is not solved: a 100 KB batch
that meets a nearly full buffer loses more packets in a row than the code repairs. One rate limit shared by both lanes,
with strict priority, is the next thing to try.

## The cost of a repair symbol

At 1,000,000 commands/s, `combineSymbols` had 45% of the sending thread's samples, and that thread used 60 to 78% of a core.
Times are in µs for one repair symbol, with a fifth of the source symbols short.

| Inner loop | 255 symbols | 32 symbols |
|---|---|---|
| Bytes (0.1.0) | 94.8 | 12.9 |
| Bytes, four symbols at a time: not vectorized | 996.8 | 118.2 |
| Longs | 52.4 | 7.6 |
| **Longs, four symbols at a time** | 35.1 | 4.5 |
| Longs, in 30 buckets by the coefficient's nibbles | 32.2 | 6.8 |

The thread then used 49 to 62%. [catch-up.md](catch-up.md#the-rate-of-bulk) has the later changes to the rate control of `BULK`.

## Release 0.3.0

Each link carries 2.5 MB/s in 1,500 messages a second, half of 100-200 bytes and half of 2-100 KB, at a 250 ms round
trip. Delays are in milliseconds above the link's own. The real figures are the worst of all runs of 30-60 s between two
4-core AMD EPYC virtual machines with TLS at an MTU of 1500. Their tunneled network adds noise, and its speed varies.
The emulated figures are one run of 30 s without TLS on a busy 32-core AMD EPYC.

| Packet loss | Real p99 | Real p99.9 | Emulated p99 | Emulated p99.9 | Real bytes per message byte |
| --- | --- | --- | --- | --- | --- |
| 0 | 5.4 | 12.5 | 0.6 | 2.1 | 1.3 |
| 0.1% | 4.9 | 12.4 | 0.7 | 3.3 | 1.3 |
| 1% | 6.4 | 9.6 | 2.5 | 5.1 | 1.3 |
| 5% | 5.6 | 9.5 | 3.3 | 6.8 | 1.5 |
| 1%, with 10 ms jitter, 2% reordering and 1% duplication | 11.4 | 17.2 | | | 1.3 |

- At 6.25 MB/s the real p99 stays under 8 ms at each of these loss ratios. At 25 MB/s it is usually 300-600 ms on that
  network.
- A snapshot transfer averages 30-45 MB/s there.
- In simulation, 1% loss in bursts of 5, 10 and 20 packets gives a p99 of 10, 11 and 13 ms, and a p99.9 of 16, 29 and 307 ms.
- While `BULK` saturates a simulated path of 10 or 30 MB/s, the `CONSENSUS` p99 there is 40 ms with a 30 ms buffer, and 80-175 ms with a 250 ms buffer.
- On loopback with TCP (32-core AMD EPYC), five replicas with 25 MB/s on all 20 links use 2.4-2.6 cores in total, and 2.8 with
  TLS. `BULK` reaches 268 MB/s, the limit of a 64 MiB window. Heartbeats alone cost a replica 2% of a core, and 3.5%
  with UDP and TLS.
