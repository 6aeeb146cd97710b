# Two laggards doubled each other's backlog

**Found by** a developer (a model): simulator seed 3001314 failed `BOUNDED_STATE` at b286830.

**Cause.** A full laggard ignores only the peers that have truncated what it lacks. Another laggard has truncated nothing, so it remained a source
for pulls, and delivered its whole backlog. In a script, a store with a limit of 3.1 MB reached 6.4 MB.

**Fix.** A full laggard that ignores more than f peers drops pulled proposals (`BacklogLimit`). One of those peers is in any healthy quorum, and can
send a snapshot. With at most f of them, all may be faulty and a pull may be the only way forward. It then takes only the
proposals up to S above its decided watermark, which execute and are dropped if the pulls do lead forward.

**Cost.** In that state, it pulls 1 s of history per round trip.

**Tests.** `BoundedStateTest.fullLaggardTakesNoBacklogFromAnotherLaggard` and `fullLaggardTakesNoBacklogFromAnotherLaggardIfItIgnoresOnlyTwoPeers`
each fail without their part of the fix.

## Late requests for votes had the same effect

**Found by** a developer (a model): in seed 9201060, a full laggard that ignored three of four peers stored proposals of the fourth, another laggard, that were 1.4 and 1.8 s old.

**Fix.** While it ignores more than f peers, it already counts as down. It now also drops the other peers' requests for votes, unless they use its reserve.

**Cost.** Such a peer's open command waits for the reserve, like those of the ignored peers.

**Still open.** With at most f ignored peers, it must vote on late proposals, and the simulator's check allows only recent ones. No seed has shown that.

**Test.** `LaggardReserveTest.laggardThatNeedsASnapshotStoresNoProposalOfARetainingPeerOutsideItsReserve`.
