# Clients missed changes of the members

Found by testers (models) on 0.5.0. In each case, a client still used only its first endpoints after they had been replaced, and was refused or stalled while the cluster served.

| Situation | Cause | Fix |
|---|---|---|
| The first endpoint of a Node.js or Python client is dead, or a reader | Only the first target was asked for the members. With calls more than 5 s apart, a dead one was first again each time. | Every endpoint is asked. It costs one request per endpoint and 10 s. |
| All endpoints of a Java `FeedSubscription` are replaced | It asked only through a call that had delivered bytes, and a removed member delivers none. | It asks on each new channel. A removed endpoint no longer prevents `CursorExpiredException`. |
| Replicas run with `--listen` | The option overwrote the replica's own host in its configuration, which it publishes. Clients saw another host than their endpoint's, and concluded that they were behind a proxy. Readers stored 0.0.0.0 as a member's address. | Only the listening sockets get the option's value. |

Asking the replica that answered would not cover a reader, which answers but has no members. Ignoring wildcard hosts in the clients would not cover Kubernetes, which listens on the pod's address, nor what readers store.

**Why tests missed it.** Each library had its own cases, whose first endpoint was a live voter, and no test ran a server with `--listen` and then read its members.
`ClientConformanceTest` now runs one set of cases with all three libraries: outcomes, a partition, a pause, an outage, and the replacement of all their endpoints behind a dead one, each with commands, reads and the feed.
