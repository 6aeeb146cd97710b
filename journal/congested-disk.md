# A congested disk

## Problem

When the host [throttled the shared disk](throughput.md#the-disk), the Raft peer queued and recovered, while seatlog refused commands.
Two effects were suspected. Snapshots are almost half of the written bytes and competed with the log. Heartbeats wait behind
log syncs, so replicas suspected each other, and each recovery wrote more.

## Options

The experiment caps the writes of all five replicas at 330 MB/s for 14 s, with a `blkio` control group, during a 28 s run at
2,000,000 commands/s. The uncapped run writes about 600 MB/s. One run each; the host was busy during the two middle rows.

| Option | p99, ms | Max, ms | Refused | Suspicions | Recovered commands |
|---|---|---|---|---|---|
| Before (414c805) | 2,212 | 4,012 | 2,747,498 | 37 | 2,247,798 |
| Slow syncs extend the suspicion timeout | 775 | 946 | 0 | 1 | 0 |
| The snapshot waits while syncs are slow | 497 | 928 | 0 | 0 | 0 |
| **Both** | **311** | **355** | 0 | 3 | 0 |

## Decision

Both, in `SyncMonitor`. The Raft peer has the second too; it needs no equivalent of the first, since its election timeout is 2 s.

- A replica whose own syncs are slow loses little by a later suspicion, since its commands wait for that disk anyway. One slow
  replica among fast ones is still suspected on time, because the others see no slow sync.
- The wait is bounded at 20 s per save. Without a bound, a disk that stays slow would never truncate its log. Such a disk
  now has up to 20 s more log to replay, and retains expired results for that long.
- A replica that catches up or stops does not wait.

Not built: encoding the timestamp of a request ID relative to its batch. By calculation it saves about 5 of the log's 29 bytes per
command, but it needs new WAL and wire formats, and the peer would gain as much.
