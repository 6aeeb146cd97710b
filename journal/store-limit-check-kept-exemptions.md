# The check of the instance store limit kept every exemption

**Found by** a review of the checks that earlier commits had loosened.

**Symptom and cause.** Since d3c7a4c and 76e428e, `StateBoundsChecker` kept one maximum for the whole cluster and run. After one replica had replayed
a long log, every replica could exceed its limit by that much for ever.

**Fix.** A process may hold its limit plus what is exempt at that sample, or what it held at the previous sample. An excess can persist,
but cannot grow, return or move to another replica.

A second review found that a process's first sample was not checked. The simulator loaded the whole log at a start, unlike a real replica. It now
runs [the production replay](log-replay-exhausts-heap.md) under the execution checks. A new process may hold what its predecessor could, plus the
executed instances of 4 s. After a lost or rolled-back disk, any earlier process of that replica counts as the predecessor.

**Test.** `StateBoundsCheckerTest` reports those three kinds of excess, and one at a start, to the checker. Seeds 1 to 500 passed on top of 4e67570, with 1,391 samples of a full store.

The check was loosened for exempt instances that arrive late or are pulled from a stuck peer. Those causes are not fixed, so a larger sweep can fail.

## The stricter check rejected a necessary vote

**Found by** a developer (a model): in seed 4001041 at 46b72ee, R3 retained 135,392 bytes against a bound of 134,528.

**Cause.** All seven replicas had stalled for 3 s, which let their stores exceed the limit. R1 advanced first, and that ended the exemption
for all. Within 0.2 s, R3 stored one new proposal each of R0 and R2, which had truncated nothing that it lacked. It must vote on those: it ignored
only three peers, so the other four replicas could have been the only quorum. The check allowed no growth of an earlier excess at all.

**Fix.** The check lets a stuck replica's excess grow by exactly such proposals (`TrailingPeers`). The protocol is unchanged.

**Test.** `TrailingPeersTest` has the times of that seed, and three cases that the check still rejects.

**The reserve.** Seed 1004768 failed at df47a83: a full replica stored four proposals from a peer that had requested its reserve, which the check did not know.
`ReserveUsage` now allows exactly such proposals. A reviewer (a model) noted that this credit has no cap, so only `BoundedStateTest` checks the size of the reserve.
