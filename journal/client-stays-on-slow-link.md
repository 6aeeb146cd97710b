# The Java client stayed on a slow link to one replica

**Found by** an independent tester (a model). It was a regression of the [fix for hedge storms](hedge-storm.md).

**How it showed.** A proxy limited the link to the nearest replica to half of a load of 2,000 commands/s. With four other replicas on
unlimited links, 7,358 and 43,133 of 90,000 commands ended as unknown in two runs. The client of d081118 needed at most 2.0 s.

**Cause.** `attemptTimeout` did not apply while the replica still answered earlier messages, and those answers also ruled out silence.
That exception was meant for the client's shared uplink, but had no bound.

**Fix.** The exception ends once another replica has answered a later message. During congestion it stays, since a ping on an idle connection
overtakes a backlog on a shared link. New commands then go to another replica instead, which adds no bytes.

**A fix that failed.** During congestion, the exception first lasted only 2 s longer. Another independent tester (a model) then got the hedge
storm back: bursts at 70% of a shared 1 Mbit/s left up to 51,808 of 120,000 commands unknown. Now three runs leave none, although up to 27,050
take over 5 s on busy cores, as up to 19,760 did before both changes.

**Left open.** Two links that are far slower than the load looked like congestion, so their backlog was not hedged. A third tester limited two to 6 KB/s,
and 9,200 and 9,800 of 40,000 commands ended as unknown. The [hedge window](hedge-window.md) has since replaced the exception.

**Cost.** Outside congestion, new commands still go to the nearest replica first, and so take `attemptTimeout` more while its link is slow.

**Tests.** `SlowUplinkTest.leavesReplicasWhoseOwnLinksAreSlowerThanTheLoad`. In the first tester's
script, all 90,000 commands execute within 5 s.
