# History that a snapshot skips

## Problem

A committed command is in f+1 logs, and a replica turns its copy into a feed before it truncates. Three paths dropped a copy instead:

- A laggard installed a peer's snapshot at once, and truncated its votes. With three replicas and one down, the history then had one copy.
- An overlong replay saved its checkpoint after 10 s without the feed. Even with a working disk it waited only for the watermark.
- A removal asked a flag that was sampled once a second, and was false while the feed was unopened or unwritable.

The first two could not simply wait. A snapshot reflects commands up to its *horizon*, above its watermark, and nobody can rank those
until the watermark has passed the horizon. That can need the laggard's vote, or the start of the replaying replica.

## Options

| Option | Result |
|---|---|
| Wait for the horizon | Deadlocks once the laggard's instance store is full, and in every replay. |
| Wait for the horizon, and for the watermark after a timeout | Leaves up to 2 s of history on too few disks, in exactly the case that matters. |
| Capture a state at exactly the watermark | None exists: a command below it can follow one above it. |
| Fetch the unranked commands from the source's feed | They must be those of the cut, failed ones included, and must survive a restart. That is a snapshot part. |
| **The snapshot carries the sequencer's pending commands** | Chosen. Every save waits for its watermark only, which the source has already sequenced. About 0.2 s of commands per checkpoint, in its header. The executor waits for the sequencer's queue at each cut. |

A peer's snapshot waits until f+1 peers report its history, or until the replica has copied it. Requests for reports carry the needed rank, so
peers write it at once; an idle feed would take 2 s. After 5 s the save is abandoned: if the holders are lost, this log is needed again.

"Wait unless no replica has the range" never ends while one peer is down, since a silent peer may have anything. So a report also says through which rank
its sender has given up its log. If no answering peer offers a range below that, the sender has counted f+1 copies or deleted it.

A replay has no peers. It now pauses every 4 MiB for the writer, and fails the start after 10 s. Starting from an unsaved checkpoint would keep
such a replica voting, but needs a second kind of root in the chunk store, for a double fault.

The price: replicas whose gRPC ports are filtered cannot catch up by snapshot. A timeout for that case cannot be told from the loss of the holders.

## Checks

`LaggardFeedTest` and `HeapLimitTest` failed without the waits. `FeedSimulationTest` runs the simulator's faults with feeds that take up to 150 ms and need a
running source. It checks the gate before every save, and that progress keeps its limits; the real feed has threads and files, so it is not simulated.

## Memory during a stall

Pending commands now count against `feed_retention_mib`, and a replica refuses commands once they take a quarter of it: about 5 s at 400,000/s.
Unlike a full backlog, that is not passed on to peers, or one laggard could stop the cluster.
