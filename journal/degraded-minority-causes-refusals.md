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

## The remaining refusals

They were `NO_QUORUM`: the open instances of the degraded replicas stopped execution for over 2.5 s. A trace of the decided prefixes showed two causes.

1. The degraded peers' round trips of 1.2 s extended the timeouts of recovery up to threefold. Now a peer belongs to the slow minority, like one with a slow disk,
   while its round trip is above 300 ms and 150 ms above the shortest ever measured. That rule is off while any route is relayed, since a long route needs the long timeouts.
2. A healthy replica pulled a lost proposal from the degraded coordinator, the only peer that had reported it. A pull has no timeout until its source echoes, and blocked the
   pull from the recoverer for a second. Now it is abandoned once a faster peer is ahead.

Simulated runs with 70, 100 and 120 KB/s on each link to the two, and 10, 20, 35 and 50% loss from them. The healthy replicas get 6,120 commands in each.

| Code | Runs with refusals, of 12 | Refusals | Slowest answer of a healthy replica, s |
|---|---|---|---|
| Before | 9 | 712 | 3.1 |
| Timeouts without the round trips above 350 ms | 2 | 65 | 2.8 |
| Those peers also recover last | 2 | 50 | 3.0 |
| **Both changes** | 0 | 0 | 1.9 |

An earlier attempt scaled the timeouts by a quorum's round trip alone. It halved the refusals, and was dropped as untested on long routes.
The runs on processes below were not repeated.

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
