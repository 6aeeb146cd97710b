# Catching up

## Problem

A replica that was paused for 10 s must serve within 5 s, one that was down for 5 minutes within 30 s, and neither may
make the others hold state without bound.

## Options

| Option | For | Against |
|---|---|---|
| Serve pulls from the write-ahead log | No heap | Needs an index by coordinator and timestamp, reads on the thread that syncs, and a second code path that the simulator must cover. Not built. |
| **Serve pulls from the ledger in memory** | The code that repairs a lost message also serves a laggard | 256 MiB of heap, which is about 20 s at 400,000/s |
| Send the snapshot that is on disk | No capture | It is up to 10 s old, so the ledger would have to reach back further. Not built. |
| **Capture a snapshot on request** | Takes about 1 ms, since its parts are immutable arrays | The sender retains instances until the receiver has caught up |

## Wrong guesses

- **A window of 48 parts is 48 MiB.** Seat pages turned out to be 8 KiB, so the window held 400 KB, and a rejoin with 50 MB
  of state took 16 to 25 s. Parts now travel in packs of 512 KiB, and the window grows from 4 to 64 packs.
- **A laggard can drop its old instances as soon as it hears that a peer has executed them.** It may hold the last copy
  besides that peer's. It drops them only once the peer's snapshot is on its own disk.

## Between machines

At 400,000 commands/s with 1% loss, jitter and reordering, release 0.1.0 served 7.0 s after a 10 s pause, and 58 s after a
restart that needed a snapshot. Its restart went: 8 s to start, 7 s without a quorum, 20 s of transfer, 5 s to save the
snapshot, 7 s of execution during which it dropped messages, 9 s to pull those again, and 3 s to execute them.

Each row is one run, and adds to the row above. Machines and their load varied, so only the phases show each change's gain.

| Change | Pause, s | Snapshot, s | Phase that it changed |
|---|---|---|---|
| 0.1.0 | 7.0 | 58 | |
| Slices from all peers; `BULK` doubles from 3 MB/s, on its own thread | 3.8 | | The gap arrives in 2.2 s instead of about 6 |
| `saveUrgently`; reads in file order; no backlog limit after a restore | | 51 | The save takes 1 s instead of 5, and the second gap is gone. The reads showed no gain: page faults dominate the load |
| `BULK` regains its proven rate; codec warm-up; no decoding at heavy loss | | 39 | The transfer takes 18 s instead of 29. The time without a quorum did not change |
| The nearest source first | | 45 | None: two timeouts during heap growth led to the farthest peer |
| No blame after a local stall; gaps pulled during the transfer; envelopes under 256 KiB | | 31 | A quorum after 1 s instead of 4 to 7, and no pulls after the installation instead of 6 s |
| Window of 16,384; the deduplication index is rebuilt lazily | 4.6 | 26, 28 | Execution takes 2.5 s instead of 4.5. The window matters only from 200 ms |
| Slices of 3 MiB | 3.7, 3.9, 7.7 | 25, 27 | Not separable from noise. The host took 1 to 2 cores during the 7.7 s |
| `BULK` at most 50 MB/s | 3.3, 4.2, 5.9 | 24, 33 | See below |

### Slices

Twelve pauses of Sao Paulo in one run, with the variants in rotation. Times are seconds until it serves.

| Slice | Oldest first from all peers | Newest first from the farther peers |
|---|---|---|
| 2 MiB | 4.1, 4.4, 4.5 | 4.5, 4.4, 4.1 |
| 1 MiB | 4.8, 5.1, 4.7 | 4.9, 5.6, 5.2 |

Starting the far links at the end was meant to let execution overlap the transfer, and gained nothing. What limits the end is
the coordinator that has taken over the paused region's clients: it has twice the bytes, and only four open slices. Slices
of equal duration took 5.8, 5.4 and 5.3 s at 10 MiB for all coordinators, and 4.9 s twice at 16 MiB, in a run in which one
host took over half of a machine's cores. Both runs favour larger slices, hence 3 MiB. The losing variants were not committed.

### The rate of `BULK`

In the simulated path: the consensus p99 in ms beside unlimited catch-up, for two seeds, and the time for 27 MB at a 200 ms
round trip. The first four rows change only the start.

| Initial MB/s, factor per step, sample | 5 MB/s link | 10 MB/s link, 1% loss | Time, s |
|---|---|---|---|
| 2, 1.5, 100 ms (0.1.0) | 128, 173 | 247, 661 | 2.65 |
| 8, 2, 100 ms | 1,909, 1,926 | 156, 143 | 1.3 |
| 4, 2, 40 ms | 569, 1,856 | 674, 166 | 1.4 |
| 3, 2, 40 ms | 227, 703 | 167, 184 | 1.5 |
| The same, with the quick return to the proven rate | 227, 703 | 171, 184 | 1.45 |

The quick return costs a standing queue on a narrow link: the consensus median on the 5 MB/s link is 25 to 40 ms instead of 6 to 16.

Without a maximum, one source sent 117 MB/s in all and overflowed its own uplink. Every peer suspected it for 20 to 120 ms
while two replicas were catching up. The decided watermark then stood still for 3 s, 731,000 commands were refused, and the
slowest took 5.0 s. With the maximum, the same faults refused none during the transfers, in one run. A stall of
that length was later reproduced: [the replicas that were catching up started the recovery](recoverer-choice.md).

### Wrong guesses

- **The cold code of a restarted replica overflows its socket.** Error correction did fill the profile, but warming it up
  changed little. The receiving thread was waiting for ZGC to commit memory, which is serial and takes 4 s per GiB on these
  machines: 130 ms for a page that holds arrays above 256 KiB.
- **Catch-up needs its own socket.** The drops came from those stalls and not from `BULK`. It got only its own thread.
- **The window limits the transfer.** Only from far peers. From the nearest, the source's uplink does, at 55 to 100 MB/s.
- **The snapshot would compress.** By its layout, 15 of about 20 bytes per entry are a random ID and a hash. Not tried.

### The replay that ended 11 s early

No synced data was lost. Announcements of unused timestamps were not logged, so the replayed prefix of a coordinator without
proposals ended at the snapshot, which is up to 10 s old, less the staleness bound of 1 s. The peers had truncated that far
back. `CatchUpTest.replayReachesPastLastProposalOfIdleCoordinator` has the case. Such an interval is now logged once a second,
and a replica that lost power for 10 s serves 10 s after its start, without a snapshot.

### A snapshot at 1,000,000 commands/s

After a power loss of 10 s, Frankfurt served 53 s after its start. The first row is from its log. The others are inferred from its CPU
and I/O wait per second, so they are accurate to a few seconds.

| Phase | Time, s | Bound |
|---|---|---|
| Start, loading its own snapshot, replay | 9 | |
| Transfer of about 1.2 GB | 31 | 24 s at the 50 MB/s of `BULK` |
| Saving the snapshot | 2 | |
| Restoring it, and executing the 44 s of commands since its capture | 11 | Grows with the transfer |

It needed the snapshot because it had missed 20 s, and the 256 MiB that peers retain cover about 8 s at that rate. Retaining
about 700 MB would avoid the transfer. A higher rate of `BULK` overflowed the source's uplink (see above), and peers cannot share a
transfer, since each captures at its own watermark. None of these was tried.

### Still open

- A pause takes 0.75 s to reconnect, 2.5 s to transfer and 1 to 2 s to execute, so a slow machine in Sao Paulo misses the 5 s.
- A new machine misses the 30 s. Its JVM starts in 6 s, its heap grows throughout the transfer, and it executes on cold code.
