# Two degraded replicas made the healthy ones refuse commands

**Found by** an independent tester (a model) as a lead, and shown in the simulator by a developer (a model).

**How it showed.** Two replicas had slow inbound links and kept proposing. The other three answered `OVERLOADED` at a load that they carry alone. Loss, slow disks
or slow executors without a queue on a link caused no such refusal.

**Cause.** [Every link counts](outage-stops-cluster-on-slow-links.md) towards the queueing delay while a quorum's decisions are overdue. A degraded
coordinator's decisions are overdue at all replicas, so the queues on the links to it stopped admission everywhere.

**Fix.** Only the decisions of a quorum's own members count against it (`ClusterLoad`).

Refusals of the healthy replicas, of 7,200 commands in 20 s. Each replica sends 120 KB/s to each peer, and a cell has two choices of the degraded pair.

| Each link to the two | Before | After |
|---|---|---|
| 130 KB/s | 505 and 585 | 0 |
| 100 KB/s, and 20% loss in both directions | 1,455 and 1,079 | 94 and 117 |
| 100 KB/s, and 50% loss from them | 4,468 and 3,326 | 113 and 56 |

**Cost.** The degraded replicas get no relief, so more of their own commands end as unknown: 530 instead of 300 and 600 in the first row.

**Test.** `DegradedMinorityTest`.

**Still open.** The remaining refusals are `NO_QUORUM`. The degraded peers' round trips extend the timeouts of recovery up to threefold, so
their open instances can stop execution for over 2.5 s. The slowest answer of a healthy replica took 3.5 s.
`DegradedMinorityTest.healthyReplicasRefuseNothing` is expected to fail.
Scaling those timeouts by a quorum's round trip alone halved the refusals in three runs, from 304 to 146. It was dropped, since it is untested on long routes.

## On processes

With 20,000 unary calls/s for 20 s on 8 cores, two replicas received 600 KB/s with 20% loss. The fix did not end the refusals of the other three.
A trace showed that a healthy coordinator's decisions were also overdue at a healthy peer, for up to 0.7 s at a time; why is not known. Every link then
counted again, and the rate limit needed up to 6 s to recover.

**Tried and dropped:** ignoring, even then, the links to a minority that lacks the decisions of a quorum of coordinators. The runs show no clear gain.

| Code | Refusals of the healthy replicas in each run, of 240,000 commands | Their slowest answer, s |
|---|---|---|
| Before | 19,125 | 3.1 |
| The fix | 31,864; 2,170 | 4.2; 2.0 |
| Also the dropped change | 7,947; 781 | 6.2; 2.6 |

## An unknown outcome after 6.0 s

The same lead reported that with 50% loss on two replicas. It did not repeat in the simulator, where the slowest answer takes 4.8 s. The probable cause was the
[deadline on long routes](retry-waits-exceed-bound.md#the-same-mistake-on-long-routes), which allowed 5.9 s and a check every 100 ms.
In the runs on processes above, the degraded replicas took up to 5.7 s, as measured by a client whose ordinary calls took up to 1.3 s on those cores.
