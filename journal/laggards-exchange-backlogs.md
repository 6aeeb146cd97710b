# Two laggards doubled each other's backlog

**Found by** a developer (a model): simulator seed 3001314 failed `BOUNDED_STATE` at b286830.

**Cause.** A full laggard ignores only the peers that have truncated what it lacks. Another laggard has truncated nothing, so it remained a source
for pulls, and delivered its whole backlog. In a script, a store with a limit of 3.1 MB reached 6.4 MB.

**Fix.** A full laggard that ignores more than f peers drops pulled proposals (`BacklogLimit`). One of those peers is in any healthy quorum, and can
send a snapshot. With at most f of them, all may be faulty and a pull may be the only way forward, so the excess is still possible there.

**Test.** `BoundedStateTest.fullLaggardTakesNoBacklogFromAnotherLaggard` fails without the fix.

**Still open.** `BoundedStateTest.fullLaggardTakesNoBacklogFromAnotherLaggardIfItIgnoresOnlyTwoPeers` is expected to fail. It cuts one link to the
laggard, which then knows of only two peers that have truncated. Its store again reaches 6.4 MB.
