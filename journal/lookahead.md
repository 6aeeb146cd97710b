# Lookahead and its policy

## Problem

On the reference workload every batch conflicts with a concurrent one, so the [baseline](baseline.md) never takes the fast
path, and its p99 is 506 ms.

## Result

One 60 s run each at 400,000 commands/s on commit a67b760, in ms:

| Setting | Mean | p50 | p99 | p99.9 | Fast path |
|---|---|---|---|---|---|
| `off` | 405 | 406 | 506 | 510 | 0% |
| `auto`: lookahead and leases | 181 | 203 | 209 | 361 | 99.98% |

[commit-learning.md](commit-learning.md) compares the ways of learning commits.

## Lookahead by itself

Commit 1841fde has lookahead and no leases, but its `server` module does not build. The equivalent is a67b760 with `false` in place of
`stamper.isLatestProposalLeased()` in `ReplicaCore`. It alternated with the baseline in three runs of
`bin/seatlog bench --rate 400000 --duration 30s`, on a 32-core machine that ran nothing else. Every command executed, and every check was clean.

| Setting, ms | Mean | p50 | p99 | p99.9 | Fast path |
|---|---|---|---|---|---|
| `off` | 409 | 411 | 513–514 | 519–534 | 0% |
| Lookahead without leases | 239 | 207 | 338–340 | 389–429 | 99.9–100% |

Lookahead by itself takes 175 ms off the p99 and 204 ms off the p50. Leases take the remaining 130 ms off the p99.

## The policy

| Signal | Verdict |
|---|---|
| Mismatched votes | Not built. Lookahead suppresses them, so the policy would have to turn off now and then to look, and each look costs a slow path. |
| A flag in heartbeats | Not needed. Every replica sees every proposal, so the same rule gives the same answer everywhere. |
| **Repeated keys in recent proposals** | Works while lookahead is on. It reads keys, so it is used only at low rates. |
| **The cluster's command rate** | From 20,000/s, batches conflict even on uniform keys. It reacts within 13 ms of a step to the peak. |

Lookahead covers suspected replicas too. Their range is decided ahead of the clock anyway, and the exception would be one
more way to break a lease.

## Idle counts as contended

The first policy was off until it saw contention. A sale then opened on the slow path, and the first second's p99 of 420
to 530 ms set the p99.9. Lookahead is now on while the cluster is idle and for the first second of traffic. By itself
that gave 362 ms in one run; [cold-start.md](cold-start.md) has the rest.

An idle cluster does not need announcements every 8 ms. With heartbeats every 25 ms an idle replica used 10% of a core on
a busy machine, in about 1,000 thread wake-ups per second, and with 60 ms 6.6%. The price is that a lone command can wait up
to 60 ms longer for the farthest replica's announcement. That stays below the 200 ms of the distant regions.
