# The cluster time checker dropped its bounds

**Found by** a model's review of the checks. After one start under a wrong majority, or one monotonic jump among few replicas,
`ClusterTimeChecker` checked nothing for the rest of the run. A corrected clock still counted as wrong. Clients took their request IDs from
cluster time, so they could not notice that it was behind.

**Fix.** Only clocks that are wrong now count. A start under a wrong majority moves the bounds to those clocks, and a wrong minority moves
them by no more than 1.8 s per monotonic jump. The bound of the lag narrows again. Clients use the true time unless a fault excuses the error.

A second review by a model found that the bound of the lead never narrowed, and that clients followed any error after an excused fault. Now:

- Both bounds narrow, also while a replica is down. The slew counts only under a wrong majority.
- A monotonic jump excuses only its own replica. Every executed timestamp is checked, which is the promise itself.
- A running replica may not follow a suspended one while no wall clock is slow.
- Clients follow cluster time only by the excused amount, and a provisional time only without a majority of correct clocks in their quorum.

The [early executions](monotonic-jump-expires-holds-early.md) that the old bounds allowed were fixed first.

A third review by a model found three more gaps:

| Gap | Now |
|---|---|
| A run with any kind of delay fault allowed executions to lead by 1.4 s throughout | Only the measured round trips of clock samples widen the bound (`RoundTripMeter`), until the lead is gone |
| One slow disk extended the bound on every limit | Only for its own replica, one that hears no quorum without a slow disk, and one that starts or rejoins (`LimitBounds`) |
| Clients followed any provisional lag beside a slow clock | No lag below 8 s, none beyond that clock's error, and none if the stored time refutes that clock |

The remaining lag [cannot be told](cluster-time.md#cost-in-availability) from other clocks that are ahead, so the cluster may reject correct request IDs then.

**Tests.** `ClusterTimeCheckerTest` and `LimitBoundsTest`.

## The lag of an ambiguous start

| Fault of the check | Found by | Now |
|---|---|---|
| The excuse applied to every replica, and never expired | A reviewer (a model) | `AmbiguousLags` keeps it per replica. It passes only to one that starts or samples no majority of correct clocks. It ends when the replica has caught up, or 1.8 s after it has the evidence to do so. |
| The slow clock of a single replica, which sends no heartbeats, excused no longer hold | A developer (a model), with a sweep of frequent slow clocks | It counts like one that a heartbeat shows. |
| A slow clock that stepped further back was refuted at once | The same sweep | It counts until the peers' earlier samples have expired. |
| A peer counted as soon as it was heard | A developer (a model), with seed 9028746 | It counts once it has echoed a heartbeat of this process. |

In that seed, a replica with a slow clock restarted and heard four peers. Two crashed before they had echoed it, so it had samples of only two, and
[rightly](start-with-slow-clock-stays-behind.md) took the stored time, 0.53 s behind.

**Tests.** `excusesLagOfAmbiguousStartOnlyOnReplicasWithoutMajorityOfCorrectClocks`, `excusesLagOfAmbiguousStartUntilMajorityOfCorrectClocksIsSampled`,
`excusesNoLagOnceAmbiguousStartHasCaughtUp` and `countsOnlyEchoOfCurrentProcessAsClockSample` in `ClusterTimeCheckerTest`.
