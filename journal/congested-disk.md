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
- A replica that installs a peer's snapshot, or stops, does not wait.

## A disk that is slower than the log

The promise check capped all five disks below the log's need and then cut one replica's power. Answers took up to 10 s, against a
promise of 5 s. The [admission window](admission.md) grows with the core count, so it held about 2 s of such a disk's work, and the
clients' retries added more.

The experiment runs 400,000 commands/s for 55 s, caps the shared disk for 40 s, and kills one replica for 10 s meanwhile. The logs
need about 65 MB/s. One run each; a cell is the slowest answer in seconds, and then the commands with an unknown outcome.

| Fixed part of the window | 45 MB/s | 15 MB/s |
|---|---|---|
| Unchanged (f4dc5db) | 8.6; 0 | Not run |
| A sixteenth after a sync of 370 ms | 3.6; 0 | 10; 785,000, and almost nothing executed during the cap |
| 2,048 after two consecutive such syncs, doubling afterwards | 10; 172,000 | 10; 669,000, likewise |
| 2,048 after one such sync, and no urgent save (below) | 6.4; 0 | 10; 226,000 |
| **2,048 while syncs take 100 ms and execution lags by 1 s, doubling afterwards** | **3.4; 0** | 10; 175,000 |

- A threshold on syncs alone was the wrong guess. Latency is four to five syncs, so 370 ms came too late, and a small window shortened
  the syncs enough to open it again. The lag is the quantity to bound; the sync time only attributes it to the disk.
- The second row passed because a sixteenth of 32 cores' window happened to keep the syncs slow.
- At 15 MB/s, syncs of a few bytes took 500 ms although nothing was admitted. Congestion ended `SERVING`, and a replica that was not serving
  saved its snapshot in large steps without waiting, which prolonged the congestion. Now only a peer's snapshot is urgent.
- A paused process would see one very long sync, so a stall counts only while the protocol thread samples it.

At a quarter of the log's need the cluster now executes about 75,000 commands/s, but it still misses the 5 s bound. What was admitted
before the first sign takes seconds to write. The likely reason that it lasts is that retries of unresolved commands compete with new ones for the window.

## A smaller log

Not built: encoding the timestamp of a request ID relative to its batch. By calculation it saves about 5 of the log's 29 bytes per
command, but it needs new WAL and wire formats, and the peer would gain as much.
