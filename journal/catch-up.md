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
