# The Java client stayed on a slow link to one replica

**Found by** an independent tester (a model). It was a regression of the [fix for hedge storms](hedge-storm.md).

**How it showed.** A proxy limited the link to the nearest replica to half of a load of 2,000 commands/s. With four other replicas on
unlimited links, 7,358 and 43,133 of 90,000 commands ended as unknown in two runs. The client of d081118 needed at most 2.0 s.

**Cause.** `attemptTimeout` did not apply while the replica still answered earlier messages, and those answers also ruled out silence.
That exception was meant for the client's shared uplink, but had no bound.

**Fix.** The exception ends once another replica has answered a later message. During congestion it lasts 2 s longer, since a ping on an
idle connection can overtake a burst on a shared link.

**Cost.** New commands still go to the nearest replica first, and so take `attemptTimeout` more while its link is slow.

**Test.** `SlowUplinkTest.leavesReplicasWhoseOwnLinksAreSlowerThanTheLoad`.
