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

[commit-learning.md](commit-learning.md) compares the ways of learning commits. Lookahead with neither of them (1841fde)
has not been measured by itself on five live replicas.

## The policy

| Signal | Verdict |
|---|---|
| Mismatched votes | Not built. Lookahead suppresses them, so the policy would have to turn off now and then to look, and each look costs a slow path. |
| A flag in heartbeats | Not needed. Every replica sees every proposal, so the same rule gives the same answer everywhere. |
| **Repeated keys in recent proposals** | Works while lookahead is on. It reads keys, so it is used only at low rates. |
| **The cluster's command rate** | From 20,000/s, batches conflict even on uniform keys. It reacts within 13 ms of a step to the peak. |

Lookahead covers suspected replicas too. Their range is decided ahead of the clock anyway, and the exception would be one
more way to break a lease.

## What remains

p99.9 misses its target of 250 ms, and all of the miss is in the first second, whose p99 is 420 to 530 ms in every run on a
quiet machine. The likely cause is that the sale opens with lookahead off: the first batches take the slow path, later ones
queue behind them, and leases arrive one message delay after the switch. The next thing to try is to keep lookahead on until
enough proposals have shown that contention is low.
