# A transfer that fetched every part twice

**Problem.** Over a real limit of 400 Mbit/s, [a wiped replica](where-the-time-goes.md#faults-and-an-even-spread) received 33 to 43 MB/s, but its checkpoint grew by 11 MB/s.

## Cause

Parts arrive in the order of their requests, so the fetcher repeated every request that a part had overtaken and that was older than 500 ms. A full window waits about 1 s in
the source's queue, so nearly all are that old. A repeated request moved to the end of the order. If its first answer was only late, that answer then seemed to have overtaken the whole window.
Each request of that window was repeated in turn, and each of their first answers did the same. One reordered part thus doubled the traffic for the rest of the round.

This is TCP's retransmission ambiguity, and the fix is Karn's: a part that was requested again after a later one shows no loss. A request number in each part would be exact, but changes the wire format for no measurable gain.
In `SnapshotRetransmissionTest`, one reordering caused 35 duplicates among 42 parts, and now causes one.

## Reproduction

Five replicas ran in one network namespace, on overloaded cores. An `htb` class with a `tbf` queue and a `u32` filter limited the packets to the wiped replica's peer port.
The rates are the medians of `seatlog_peer_datagram_bytes_total` at the source, with up to 2.5 MB/s of consensus, and of `seatlog_snapshot_received_bytes_total`, which counts no duplicate. One run each.

| Link, and a fault during the transfer | Sent, MB/s | Useful before | Useful after |
|---|---|---|---|
| 400 Mbit/s, a queue of 50 ms | 42 | 34 | |
| A queue of 3 ms | 39 | 32 | |
| A queue of 20 ms; the receiver pauses for 200 ms every 4 s | 42 | 34 | |
| The source loses 60% of its packets for 100 ms, twice | 43 | 34 | |
| **150 Mbit/s; the link from the source is cut for 400 ms** | 17 | **7.2**, until the end | **12.8** |

**Wrong guesses.** I expected the queue to cause it, through drops, retransmissions and more repair symbols. The stream is ordered, so neither drops nor pauses reorder parts.
A change of the route does, since the direct stream still delivers what it had accepted. On the separate machines, the receiver's host withheld up to 2.6 cores, which can make a link count as down.
That this was the trigger there is an inference: those runs did not record routes.

**On separate machines,** with 500 million seats, 100,000 commands/s and a real limit of 400 Mbit/s, both builds gained 31 to 33 MB/s of the 44 to 46 that they received; about 7 were the live log.
After a cut of 0.5 s, the old build gained 23 MB/s and then nothing, in the 10 s that were observed. The new one gained 21 to 28 MB/s for 10 s, and then as before. Without load, it gained 36 to 38 MB/s.
In the first 25 s after each wipe, the other regions' p99 was 290 to 420 ms, against 235 ms later.

## Repair symbols

A transfer spent 8% on repair symbols even without loss. It now spends 1% after 10 s without a loss, since its retransmissions delay no command.
In the simulated path, 30 MB took 1.13 times their size, and now take less than 1.07. On a link that the transfer congests, losses keep the old share.

**What remains.** A transfer gets about 70% of a congested link. Its rate falls to 0.6 of the delivered rate at each queue of 15 ms, [which protects consensus](peer-transport.md#congestion).
