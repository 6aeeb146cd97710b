# The baseline

**The baseline is commit a67b760, run with `--lookahead off`.** That is plain EPaxos*: batched, with widening and pruning,
and without lookahead or leases. Later versions are measured against it.

    bin/seatlog bench --rate 400000 --duration 60s --lookahead off
    bin/seatlog bench --rate 1000 --duration 20s --workload uniform --lookahead off

One run each, with five replicas and the generator on one 32-core AMD EPYC virtual machine. A build was using two other
cores. Both histories were clean, with no refusal and no retry.

| | 400,000/s, `onsale` | 1,000/s, `uniform` |
|---|---|---|
| Executed | 23,997,707 of 23,997,707 | 19,997 of 19,997 |
| Mean / p50 / p99 / p99.9 / max, ms | 405 / 406 / 506 / 510 / 526 | 175 / 202 / 205 / 206 / 208 |
| Fast path | 0% | 100% |
| Execution lag, first and last sample | 509 and 502 ms | 326 and 327 ms |
| Successful holds and purchases per second | 147,872 and 4,210 | 499 and 144 |
| Cores of all replicas; largest RSS | 9.0; 2,627 MiB | 4.0; 2,010 MiB |

| p50, ms | sydney | tokyo | frankfurt | virginia | sao-paulo |
|---|---|---|---|---|---|
| Quorum round trip | 200 | 145 | 200 | 115 | 200 |
| 1,000/s | 202.8 | 147.8 | 202.9 | 117.8 | 202.8 |
| 400,000/s | 406.3 | 296.7 | 406.8 | 238.5 | 406.8 |

The latency model predicted a p99 of 615 ms, and we expected a graph over instances to be worse than that. The model
has a slow-path commit reach other replicas in a Commit message. Here they learn it from AcceptOk, which is the likely
reason for the lower figure.

## Why not an earlier commit

9e33145 is the last commit without any lookahead code, and was meant to be the baseline. It cannot hold the reference load:
see [conflict-detection.md](conflict-detection.md) and [cold-start.md](cold-start.md). A baseline that collapses would
flatter every later change, so the baseline is the first commit that was measured with both fixes.
