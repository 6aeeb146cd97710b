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

**Fix.** The check lets a stuck replica's excess grow by exactly such proposals. The protocol is unchanged.

## The check guessed when a laggard learns of a truncation

**Found by** a developer (a model): seeds 9006742 and 9019995 exceeded the bound by one proposal of 422 bytes at 14383a1.

**Cause.** The check assumed that a laggard knows of a peer's truncation within 250 to 500 ms of that peer's execution. In the first seed, the peer's
heartbeats were lost for 0.53 s, and it counts as heard for 0.6 s. In the second, a congested link delivered the proposal right after
a heartbeat that reported no such truncation. Both laggards had to vote, so the check was wrong, and the protocol is unchanged.

**Fix.** `StoreCredit` follows the heartbeats that each process has received. It credits a new proposal only if the process stored it, and if its
sender's last heartbeat is recent and reports no truncation of what the process lacks. The earlier check also credited proposals that never
arrived, and those that followed the report.

**Cost.** While heartbeats are lost, the credit lasts up to 0.65 s after the last one, or 3.65 s during a slow disk, a stall or a pause of any replica and for 5 s after it.

**Tests.** `FullLaggardSimulationTest.fullLaggardVotesUntilTruncationReportsArrive` fails with the earlier check. `StoreCreditTest` has the cases that are rejected.

## The credit for the reserve had no limit

**Found by** a reviewer (a model), after seed 1004768 had shown at df47a83 that the check did not know the reserve.

**Cause.** Every proposal from a peer whose last heartbeat requested the reserve gave credit: without a cap, for any duration, and for each copy.

**Fix.** Only stored proposals count, up to the size of the reserve, and its last third only for instances from before the request.
The credit ends 5 s after the sender's first request (`ReserveRequests`), and when the sender is no longer heard.

**Tests.** `StoreCreditTest`. If `ReserveRequest` lasts 7 s instead of 5 s, `FullLaggardSimulationTest.storeGrowsOnlyWhileTheReserveIsRequested` fails, which it did not with the earlier check.
The simulator's load never fills the reserve of 16 MiB, so only `BoundedStateTest` takes the protocol to the cap.

## The credit trusted the heartbeats, and outlasted slow syncs

**Found by** a reviewer (a model): with heartbeats that always report a truncation of 0, `storeGrowsOnlyWhileTheReserveIsRequested` passed.

**Cause.** `StoreCredit` took the reported truncation as true. It also allowed 3.65 s without heartbeats throughout any run that could have slow syncs.

**Fix.** `TruncationReportChecker` compares each heartbeat with its sender's instance store. `ContactTimeout` adds the 3 s only while such a fault is recent.

**Tests.** Both cases of `FullLaggardSimulationTest` fail with that planted error. `StoreCreditTest.extendsCreditOnlyWhileSyncFaultIsRecent` has the time limits.

Since late retries await the verification of the clock, several share a proposal, and `storeGrowsOnlyWhileTheReserveIsRequested` no longer reached twice the limit.
It now submits four times as many, with the same assertions, and still fails if the request lasts 7 s.
