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

At a quarter of the log's need the cluster then executed about 75,000 commands/s, but still missed the 5 s bound.

## Retries with an unknown outcome

The timeline of that experiment had two separate episodes of slow answers.

- **After the crash,** the failed replica's clients retried elsewhere. No refusal can settle such a command, and each attempt had the same
  chance of admission as a new command, which gave a geometric tail.
- **When the cap began,** a second of load had already been admitted. It executed after about 4 s, but the replicas had answered
  `OUTCOME_UNKNOWN` at 2.5 s, so all of it went through the log again.

Each row adds to the one above. A cell is the slowest answer in seconds, and then the unknown outcomes; one run per figure.

| Change | 30 MB/s | 15 MB/s: start of the cap | 15 MB/s: crash |
|---|---|---|---|
| Before (6547436) | 6.3; 0 | 10; 167,000 | 10; 93 |
| Request IDs over 1.5 s old can exceed the window by half (7baca0a) | 2.5; 0 | 10; 33,000 | 3.7; 0 |
| A log stall extends the request deadline | | 9.7; 0 | 2.5; 0 |
| Commands past 2.5 s do not count as throughput (e2468e8) | | 6.1 and 3.9; 0 | 2.7 and 3.1; 0 |
| **The extension applies only while every peer lags** (2de528b) | | 6.4; 0 | 3.7; 0 |

- The age of the ID needs no API change and covers every client. A client whose clock is behind gains priority, but only within the larger limit.
- Priority first applied to any full window. The `overload` scenario then missed its refusal bound in one run of two, with 2.95 s against 2.5 s.
  Applying it only while the disk limits the window (877d293) was a wrong guess: two runs of six still missed. [overload.md](overload.md) has the cause,
  and why priority applies to any full window again.
  Alternating on one machine, the slowest refusal took 1.9, 1.6 and 1.8 s at 6547436, and 1.8, 2.8 and 1.7 s at 877d293.
- The extension alone gained little. The late commands executed in one burst, the window took that for capacity, and a second stall followed.
- An unconditional extension was a wrong guess. With one hung disk, the promise check's HTTP client got its 504 after 5.08 s; it now takes 2.6 s.
- The restarted replica's catch-up shares the capped disk. It caused a third episode, of 5.1 to 5.8 s, in three of the last four runs.
- Not built: a client that sheds new commands for its retries, since other clients would take the room; and answering retries
  from the deduplication table, which belongs to another thread.

On five machines, with a power loss during the cap:

| Cap per disk | Slowest answer, s: 6547436 | e2468e8 | 8a4e2a0 |
|---|---|---|---|
| 10 MiB/s, three quarters of the need | 8.7 | 3.5, 3.1 | 3.0, 3.7 |
| 3.25 MiB/s, a quarter | | 6.2, 6.9 | 10, 10, 9.0, with up to 877 unknown |

**At a quarter the bound is still missed.** The condition on the extension is not the cause: without it, the machines of the last column took 10 and
8.1 s. Execution lag stayed near 1.3 s, so the retries seem to wait for admission. An untested guess is a snapshot that has used up its 20 s of delay.

## A smaller log

Not built: encoding the timestamp of a request ID relative to its batch. By calculation it saves about 5 of the log's 29 bytes per
command, but it needs new WAL and wire formats, and the peer would gain as much.
