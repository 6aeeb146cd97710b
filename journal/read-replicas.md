# Read replicas

Fans read far more than they buy, and only the voters served reads. A voter executes and stores every command, so adding one
adds no capacity and slows the quorum.

## Where a reader gets its state

| Option | Verdict |
|---|---|
| A non-voting member of the protocol | Voters would track its progress and retain their logs for it, so a paused reader costs them memory. |
| A caching proxy | It knows neither the age of the voter's state nor an owner's carts that were never requested. |
| A backup, then the change feed | Chosen. Both services existed, and a voter holds only an open stream. |

A restarted reader always downloads a backup, and passes the previous one as the base. Replaying the feed from the old file
would also work, but its time grows with the downtime, while the changed parts are bounded by the state.

A reload restores into the same inventory, as a voter's snapshot installation does, so the heap never holds two states.

## The age

The first idea was the voter's time in the last block plus the time since its arrival. That is wrong after a pause: the
socket then has blocks that were sent long ago and arrive now. The wall clock alone is wrong if it is slow. So the present is
the later of the wall clock and the *highest* estimate from any block. A plain maximum would accumulate the drift of a fast
monotonic clock (8 s per day at 100 ppm), so the estimate runs 0.1% slow, and each new stream replaces it.

The age is checked before a read and again after it, since a pause can fall between the two.

## Forwarding

Implementing the routes again over the client library would have repeated their validation and scopes. Instead the reader is
a `CommandLog` under the unchanged front end. The cost is that a command is decoded and encoded twice more. The encoding is
canonical, which a test shows by retrying each forwarded command at a voter: other bytes would be a `REQUEST_ID_CONFLICT`.

## Seen with real processes

Three voters and two readers on a heavily shared machine, without load:

| Fault | Result |
|---|---|
| Reader paused for 6 s | The request that waited in the socket got 503 (6,589 ms old); 1.5 s later the answer was current. |
| Reader killed and wiped | 503 until it had loaded, then the current map. |
| Its voter paused | The highest age seen was 1,453 ms; it then followed another voter. |

## Across a change of the cluster version

The second build's reader stayed `STARTING` after `upgrade finalize`. A real release would have had the same defect: a state machine gets its tables from the
cluster version, but a backup did not state its version, and the reader restored it into a state machine of version 1. So did `export-backup`, `advance-backup` and `rewind-backup`.
The header now has the version, and all of them restore through `BackupFile.createStateMachine`, which refuses a later version by name. `RollingUpgradeTest` takes a reader through the finalization and a reload.

A running reader keeps its tables, since a change carries its result. Reloading at the finalization was rejected: all readers would be unavailable at once.
The release that adds version 2 must still let a restored cluster start in that version, and tell `advance-backup` where the version changed, since the feed has no epochs.
