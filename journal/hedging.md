# Hedging and credits in the client

## Problem

A command on a paused replica took 1.5 s, of which the client spent 1 s waiting. It could not wait less, because executed answers were
its only sign of life, and those also stop when the cluster is merely slow. It learned of an overload only from refusals, so it had a retry
budget, an estimate of the refusal delay and a test of its own saturation ([overload](overload.md), [failover](client-failover.md)).
With those rules, an overload with a pause still missed the 5 s promise.

## Options

Those marked "not built" were rejected by reasoning.

| Question | Option | Verdict |
|---|---|---|
| When to hedge | After a fixed latency | Only for plain callers. It must exceed the p99 of 207 ms, and it doubles the load of a slow cluster |
| | A heartbeat from the server on every stream | Not built: 10,000 idle streams would cost 660,000 messages/s |
| | **A ping after 15 ms without output, only while commands are outstanding** | Chosen. A busy stream sends none; a lone command costs about 13 |
| The client's own pause | Count ticks instead of time | Not built: a saturated event loop would take seconds to detect anything |
| | **Subtract the longest tick delay, and require four ticks** | Chosen |
| Readiness | `GetStatus` every 2 s beside the stream | Removed. The stream's state has it, so there is one failure detector |
| Sharing credits | An equal part per stream | Not built: 10,000 light streams would starve one busy stream |
| | All credits to every stream | Not built: the nearest client takes each credit first, and starves a region that has failed over |
| | **At most half of the free credits, and at most 16 pending commands per free credit** | Chosen. N busy streams get 16 / (16 N + 1) of the window each, without a shared counter |
| Waiting for credits | One limit | Not built: a short one refuses in a burst, and a long one adds itself to every latency in an overload |
| | **1 s, and 250 ms once the shortage has lasted 1 s** | Chosen |

`attemptTimeout` remains for a replica that answers pings and fails in a way that it does not notice.

## Simulator

`bin/simulate --latency NAME --seeds 12`, p99 / slowest of all regions, in ms. The last row ran with `--rate 400`.

| Change | `kill` | `pause` | `stutter` |
|---|---|---|---|
| [Before](latency-simulation.md) | slowest 657 | slowest 1,543 | 601 / 984 |
| Hedging alone | 332 / 656 | 331 / 658 | 406 / 636 |
| With joining, and peers that abstain after 40 ms (d319429) | 328 / 377 | 320 / 372 | 307 / 381 |

Hedging makes a pause cost what a crash does. Without faults, none of 239,893 requests was hedged.
Without the probation before traffic returns, the last row is 332 / 1,084 for `pause` and 307 / 380 for `stutter`.

## Processes

One `bench` run each, on a 32-core machine with builds running at idle priority. Peers used TCP in the first five rows and UDP in the rest. The replicas
had the admission window of 0.3.0. Every check was clean.

| Run | Commit | Result |
|---|---|---|
| `--scenario pause --duration 25s` | 6f06fdf | Slowest 497 ms, and 441 ms in the other regions; 14,142 hedged, none refused |
| `--scenario stutter --duration 25s` | d319429 | p99 337 ms, slowest 424 ms |
| `--rate 8000000 --duration 16s`, virginia paused from second 5 to 15 | d319429 | Slowest answer 2.4 s, none unknown; 2,080,000/s executed; 0.42 attempts per command |
| `--scenario overload`, which ignores credits, with that pause | d319429 | Slowest answer 3.0 s, none unknown |
| `--scenario isolated-regions`, after the heal | 6f06fdf | None refused; slowest 1,073 ms, and 879 ms in the other regions |
| The same, with the shorter backlog (not measured alone) | a4a6abd | None refused; slowest 597 ms, and 325 ms in the other regions. Before the heal, those took up to 790 ms |
| `--scenario pause --duration 32s` | a4a6abd | Slowest 413 ms, and 362 ms in the other regions |
| 8,000,000/s with the pause | a4a6abd | Slowest answer 2.4 s, none unknown |

At 8,000,000/s, a third of the attempts that reached a replica still did not execute, so credits are overcommitted. The cause was not traced.

## Wrong guesses

- **That credits alone protect the healthy regions at a heal.** Nothing was refused, but sao-paulo, the fallback of both cut-off regions, took
  879 ms where the other two took 510 ms. Each cut-off client held 2.5 s of commands. The wait for a ready replica now shortens like that for credits.
- **That refusing in the client loses nothing.** It would have silenced the replica's refusal metric and its alert, so pings report the count.
- **That the emulated delay needed no byte limit any more.** A test showed that a stream then accepts any burst.

## Not built

Padding a new stream to open its TCP congestion window before the first hedge. It takes about 1 MB per stream, which is too much for 10,000
clients; docs/deployment.md has the kernel settings instead.
