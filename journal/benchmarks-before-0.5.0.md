# The benchmarks before 0.5.0

These are the figures of releases 0.3.0 and 0.4.0. [The manual](../docs/benchmarks.md) has the current ones.

Five replicas and the load generator ran on one 32-core AMD EPYC virtual machine with 128 GB of memory, with the
five-region delays, fsync, snapshots and default settings. Replicas had just started and finished their
[warm-up](../docs/configuration.md). Latency runs from a command's scheduled time to its executed reply, retries included. Every
run on this page had a clean [check](../docs/checker.md). [Sizing](../docs/sizing.md) has the figures for separate machines and real packet loss.

[Failures](#failures) were measured before 0.4.0, with the deployed peer transport, UDP with TLS. The other sections are for release 0.3.0, whose local
clusters used TCP without TLS. With the deployed transport, the reference has a p99 of 210 ms on a quiet host and 227 ms on a busy one, and
the machine executes about 1,600,000 commands/s at most.

## Latency

    bin/bench-targets

At 400,000 commands/s on an otherwise idle machine, whose host has other tenants. Each figure is the worst of three runs of at
least 60 s, in which every command executed. They alternated with runs of the baseline.

| Workload, ms | Mean | p50 | p99 | p99.9 | Max |
|---|---|---|---|---|---|
| The reference | 181 | 204 | **210** | 214 | 228 |
| 80% of the load in sydney | 201 | 207 | 214 | 219 | 234 |
| Moving hot seats | 181 | 204 | 210 | 214 | 230 |
| 25% of the load on one seat | 181 | 204 | 210 | 214 | 227 |
| A step from idle to the peak | 182 | 204 | 210 | 217 | 240 |
| The reference with plain EPaxos*: the [baseline](baseline.md) | 409 | 411 | 513 | 526 | 547 |

One run of the reference on another machine missed the target of 215 ms with a p99 of 219 ms. Its replicas used 9.1 cores.

| ms | sydney | tokyo | frankfurt | virginia | sao-paulo |
|---|---|---|---|---|---|
| Quorum round trip | 200 | 145 | 200 | 115 | 200 |
| p50 of the reference | 205 | 151 | 205 | 121 | 205 |

![p99 per second: about 208 ms by default, and 505 ms without lookahead](latency.svg)

Each second, about 148,000 holds and 3,900 purchases succeed. The replicas use 7.4 cores in all, and at most 2.5 GiB each.
In three runs, the busiest idle replica used 3.4 to 4.4% of a core after its first 30 s, and up to 5.9% in those, while the
compiler is still active. Both include the WAN emulation. The target is 5%. One run on another machine missed it, with 9.4% falling to 5.4%.

| Emulated loss on every link | p50, ms | p99, ms | Max, ms |
|---|---|---|---|
| 1%, worst of four runs | 204 | 212 | 238 |
| 5%, likewise | 205 | 216 | 254 |

## Throughput

    bin/compare-raft --phases latency --runs 1 --latency-rate R --systems seatlog|jraft

SOFAJRaft, with its leader in virginia, shares seatlog's front end, state machine, deduplication, log files and snapshots
([details](raft-comparison.md)). At 400,000 commands/s its p50 is 234 ms and its p99 322 ms, the worst of three runs.

For the highest rate the two systems took turns on an otherwise idle machine whose memory had been touched once, with 10 s of unmeasured
load and then 60 s. A run passes with a p99 under 1 s and no refusal.

| Offered/s | seatlog: p99, ms | SOFAJRaft: p99, ms |
|---|---|---|
| 2,500,000 | 453, 287, 228: **pass** | 334, 334, 334: **pass** |
| 3,000,000 | 238, 718, 242: **pass** | 404, 355, 355: **pass** |
| 3,500,000, in a separate series | 957 to 1,388, with 4 to 10% refused | 9,380 to 9,863, with 47 to 61% refused |

**Both hold 3,000,000 commands/s, so the target of twice the peer's rate is missed.** On two other machines, both failed one run of three
at that rate and held 2,500,000/s. The limit is the one disk that all five replicas share. Each writes about 55 bytes per command, and after 35 to 55 s the host throttles the disk to 450 MB/s.
The code that both systems share uses all CPUs at about 4,000,000/s. See [journal/throughput.md](throughput.md).

## Number of replicas

    bin/seatlog bench --replicas N --rate R --warmup 8s --duration 30s

One run each. They are too short to meet much of the disk's throttling, so they do not compare with the 60 s runs above.

| Replicas | Passed: commands/s | p99, ms | Cores: replicas + load | Next rate tried |
|---|---|---|---|---|
| 3 | 4,000,000 | 332 | 11.0 + 6.1 | 5,000,000: 9% not executed, with 19 cores in use |
| 7 | 2,500,000 | 525 | 17.9 + 6.3 | None |
| 9 | 1,500,000 | 498 | 20.5 + 6.2 | 2,000,000: 6% not executed, with 27 cores in use |

Every replica executes and stores every command. By these counts, nine are limited by the machine's CPUs, and three by a replica's
executor thread, which needs about 200 ns per command. Seven are close to the limits of both the CPUs and the disk.

## Interfaces

    bin/seatlog bench --interface I --connections N --workload narrow|wide --rate R --warmup 4s --duration 8s

One run each, with no refusal. These are rates that were held, not the result of a search.

| Interface | Connections | 1 seat: commands/s | p50 / p99, ms | 64 seats: commands/s | p50 / p99, ms |
|---|---|---|---|---|---|
| gRPC stream | 10 | 2,000,000 | 208 / 220 | 200,000 | 207 / 223 |
| Unary gRPC | 10 | 200,000 | 205 / 250 | 150,000 | 207 / 223 |
| HTTP | 10 | 300,000 | 205 / 213 | 200,000 | 207 / 224 |
| gRPC stream | 10,000 | 150,000 | 207 / 287 | 100,000 | 208 / 277 |
| Unary gRPC | 10,000 | 100,000 | 209 / 312 | 80,000 | 208 / 326 |
| HTTP | 10,000 | 150,000 | 205 / 240 | 100,000 | 206 / 233 |

## Failures

    bin/seatlog bench --scenario NAME

One run of each scenario, before the fixes of 0.4.0. It met its [requirements](../docs/bench.md), the rate is
400,000 commands/s and every command executed, unless the note says otherwise. "Others" are the regions that the fault did not hit.

| Scenario | Slowest command, ms | In others | Note |
|---|---|---|---|
| `hot-1000`, `one-seat`, `chain` | 229, 245, 225 | | Execution lag does not grow |
| `recovery-storm` | 1,590 | 1,267 | |
| `recovery-storm-unbatched`, `recovery-storm-acknowledged` | 5,654, 4,589 | 4,686, 3,809 | A burst at 95,000/s, beside a build. The first is the worst of four runs, of which three missed a requirement |
| `kill-one`, `pause`, `long-outage` | 414, 416, 420 | 367, 364, 358 | |
| `stutter` | 438 | | p99 331 ms |
| `two-down`, `kill-two` | 587, 707 | 514, 707 | |
| `kill-during-recovery` | 698 | 461 | |
| `partition` | 875 | 767 | Misses the target of 800 ms |
| `cut-link` | 554 | | |
| `one-way-cuts` | 481 | 393 | |
| `flapping` | 524 | 373 | |
| `slow-disk` | 472 | 274 | |
| `clock-offset` | 274 | | |
| `packet-loss` | 278 | | 1% loss for 20 s |
| `wipe` | 450 | 385 | |
| `kill-all` | 10,013 | | 10% refused and 0.01% unknown while down; nothing acknowledged is lost |
| `rolling-restart` | 682 | | |
| `overload` | 2,658 | | 12,000,000/s with eager retries; most are refused, and none is unknown |
| `non-reading-client` | 277 | | |
| `many-connections` | 1,615 | | 10,000 connections to one replica. It failed once, beside other work on the machine |
| `soak` | 2,121 | | 30 minutes with 39 faults, over TCP and without hedging; RSS at most 2.7 GiB |

On 0.4.0, 19 scenarios were run, with no violation of the check. Eighteen ran once on commit 14be403, on 16 cores beside other work: `partition`, `isolated-regions`,
`kill-all`, `power-loss-all`, `slow-disks`, and the three each of storms, relayed topologies and outages (1 and 10 s at 200 Mbit/s, 3 s at 400) met their requirements. The others missed them:

| Scenario | On 16 cores | Later, on commit 404ac15 |
|---|---|---|
| `overload` | Slowest answer 10.9 s, of which the generator took up to 4 s; 8,192 unknown | Passed on 32 cores; slowest answer 3.6 s |
| `wipe` | 6% refused, in the first 10 s; ready again after 33 s | Passed on 24 cores; slowest answer 628 ms |
| `clock-offset` | 7% refused, in the first 15 s | Not run |
| `rolling-restart` | 4% refused; slowest answer 2.5 s | Not run |
| `soak`, on commit bd4e7d0 | Slowest answer 6.7 s, when a partition left a quorum with a replica that was catching up. RSS rose to 3.4 GiB then and stayed; the disk grew by 272 MiB | Not run |

Single-command instances do not sustain 95,000/s, and their storms have little margin: on a saturated machine one took 2.8 s to decide.
On 32 idle cores, five runs recovered 54,152 to 56,720 commands in 1.4 to 1.6 s, and answered within 3.3 s.
