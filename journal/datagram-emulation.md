# Emulating the WAN on datagrams

## Problem

Deployments run UDP, repair coding and TLS. Local clusters ran plain TCP, and delayed whole messages. Their loss dropped
nothing: a model added the delay that a repair was expected to take. A partition ended no connection, and catch-up ran at
loopback speed. Every local figure thus described a transport that no deployment uses.

## Where the link lives

Only the last option was built.

| Option | Verdict |
| --- | --- |
| `tc netem` in network namespaces | Needs root and Linux; `demo` must run anywhere. |
| A delay in the sender | Datagrams in flight would vanish with a killed sender, and wait for a paused one. |
| A relay process | Exact for a paused receiver, but it doubles the system calls, and one of its stalls delays all 20 links. |
| **A handler on the receiver's sockets** | One copy and one heap entry per datagram, and no thread. Datagrams and acknowledgments already carry the sender's clock. |

The price is a paused receiver: its socket buffer fills half a round trip early, so it loses the datagrams sent just before
it resumes, and keeps as many older ones instead.

The bandwidth limit comes before the delay, where packets of all senders are read in about the order of sending. That
needs one queue instead of two. Loss follows Gilbert's model for each link.

TCP was the difficult part. On loopback a killed sender's FIN overtakes its datagrams, and closing the connection
discards them, so the close is delayed as well. Half-closure alone did not do that: the channel closed within 30 ms
until the handler also withheld further read requests. The accepting side does not know its peer before the hello, so the
connecting side adds both directions' delay until then.

## Certificates

`[security]` would have given clients TLS and tokens too. The `cluster` module cannot generate certificates without
depending on the transport, and the Raft server has no `init`. So the first replica to start generates them under
`peer_tls_directory`, and an atomic rename settles the race.

The comparison with SOFAJRaft pins both systems to TCP, now with TLS. JRaft replicates on `BULK`, which over UDP stops at
50 MB/s and yields to any queue.

## Measurements

The emulation adds 0.17 ms at the median and 0.56 ms at p99 (`TransportBenchmark`, load average 26). The runs below are
single runs at 400,000 commands/s on a shared 32-core machine, with the load average before and after each.

| Run | Load average | Result |
| --- | --- | --- |
| No loss, 60 s | 19, 34 | p99 229 ms. The first two seconds had 354 and 275 ms, the median second 213 ms. |
| 1% loss, 60 s | 55, 41 | p99 224 ms, slowest 277 ms |
| `pause` | 41, 55 | Passes. Serves again after 4.2 s; 1.3 s with the old emulation. |
| `partition` | 34, 37 | Passes. The minority has caught up about 7 s after the heal. |
| `kill-one` | 118, 131 | Misses 800 ms with 819 ms, in the first second and before the kill. |
| `wipe` | 167, 103 | Serves again after 29.3 s; 7.4 s with the old emulation. 31,472 refused. |
| `overload`, 12,000,000/s | 103, 78 | Fails: 235,550/s executed, 1.3 million unknown. |
| The same | 35, 50 | Fails: slowest answer 8.5 s, slowest refusal 5.1 s. 605,666/s executed, none unknown. |
| The same with `--peer-carrier tcp` | 50, 52 | Fails: slowest refusal 3.8 s. Slowest answer 4.95 s, 850,354/s executed. |

The threads that send and receive datagrams use 35% and 38% of a core. In `overload` the receiving sockets dropped
170,000 and 67,000 datagrams, in bursts that only retransmission repairs. The stream does not know the free space of the socket, and one thread reads all peers.
[peer-link-outages.md](peer-link-outages.md) has the changes that followed.

## Release 0.3.0 on this emulation

Each row is one run of `bench --rate 400000 --duration 20s`, in the order of running, at load averages of 36 to 62 on 32 cores. The
emulation was ported to 0.3.0 for this. The p99 follows the generator's own p99 delay, a measure of the machine's other load, so these
runs cannot rank the two versions.

| Version | Loss | p50, ms | p99, ms | Slowest, ms | Generator's delay, ms |
| --- | --- | --- | --- | --- | --- |
| Thread per peer | 1% | 224 | 300 | 422 | 5.7 |
| Thread per peer | 0 | 206 | 224 | 264 | 1.9 |
| 0.3.0 | 0 | 206 | 226 | 251 | 1.7 |
| Thread per peer | 1% | 208 | 251 | 309 | 3.9 |
| 0.3.0 | 1% | 205 | 217 | 269 | 0.9 |
| Thread per peer | 1% | 206 | 225 | 264 | 2.0 |
| Thread per peer | 0 | 211 | 266 | 348 | 4.4 |

## The consensus rate after congestion

At a load average of 100 to 195, the first two runs executed almost nothing for 60 and 13 s. Sockets overflowed.

- **Guess: decoding keeps the socket overflowing.** In virtual time a stream with 14% loss in bursts costs three times the CPU of a
  clean one. That is too little to explain it.
- **Guess: the rate limit stays at its floor.** True in virtual time, and fixed below. But in later collapses of `partition` and
  `overload`, the logged limits of the replicas examined stayed above 7 MB/s. Those had starved threads and bursts of 30 to 50 MB/s per link.

The table has the time until 2.5 MB/s of traffic is delivered after 2 s of 50% loss, and what a saturated stream offers to a
1 MB/s link with a 250 ms buffer. All rows let `CONSENSUS` double its limit up to 80% of the proven rate, as `BULK` does.
That alone took a similar recovery from 5.1 to 4.3 s.

| First step after congestion | Delivered after, s | Offered, MB/s |
| --- | --- | --- |
| 2%, as before | 3.75 | 1.00 |
| 10% | 3.05 | 1.02 |
| **15%** | 2.90 | 1.07 |
| 25% | 2.70 | 1.15, above the tested limit of 1.1 |

The warm-up now loses 1% of its packets, so that the repair code is compiled before a sale. Its gain was not measured.
