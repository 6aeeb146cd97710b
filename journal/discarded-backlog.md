# Freeing a laggard's reserve without a snapshot

**Problem.** A full laggard votes from a [reserve](faulty-minority.md#retries-used-up-the-reserve) while a quorum needs it. Only a snapshot freed that reserve, so
repeated losses of the quorum during one transfer left commands unknown.

| Option | Verdict |
|---|---|
| Keep the reserve's batches only in the log | Moves the bound to the disk. Not built |
| Drop only the reserve's instances | The instance store and the log can drop only a prefix. Not built |
| Drop the oldest instances whenever the store is full, with no reserve | With two replicas down, only two have executed the new instances, so nothing may be dropped. The laggard must still stop, and still needs room for the open commands |
| **Once the reserve is in use, drop what more than f peers have executed and truncated** | Chosen |

The reserve thus stays, but it is free again seconds after each return of the quorum.

## Why it is safe

A committed instance must exist on f+1 disks, as a vote or in a state. More than f peers have the discarded ones in their state. For its votes, the laggard is then
a replica that has installed a snapshot at that time: it answers older requests with `Truncated`, and abstains through the staleness bound above.

It lacks the state, so three things differ:

- The discarded range stays undecided here, and no Nop can close it. Otherwise the executor would skip commands. The executor frees its graph, and keeps its state as the base of the next transfer.
- Its heartbeat reports a truncation above its decided watermark. Peers then request nothing from it, and other laggards do not count it as a copy.
- Its next checkpoint records the gap, and has the whole deduplication table. Only then is the log truncated, and `SnapshotSaved` makes a start reject an earlier checkpoint.

It discards nothing that must follow the snapshot in transfer; the source's own limit bounds that part.

## What the simulator found

For a test, laggards discarded at every opportunity: 1,217 times in 400 seeds. One seed deadlocked. Two of the three peers lost their disks, and the third restarted with a
watermark 135 ms lower, because announcements are logged only once a second. Its snapshot no longer covered the gap, and it could not advance without the laggard's vote.
The laggard now stays 2 s further behind each peer's decided watermark.

My first fix subtracted that margin from the peer's truncation. An idle peer truncates only up to its last instance, so the last burst was never discarded.

With the margin, 1,100 such seeds with 2,844 discards passed, and 400 with changes of members. An ordinary sweep discarded in about one seed of 100.

## A store that fills during a transfer

In `slow-laggard`, the replica served 44 s after its link had recovered, against a limit of 30. Its store had filled with instances from before its snapshot, so it had ignored 46 s of later ones.
Only the source still had those. That peer was the farthest, and one slice per coordinator and round trip closed the gap in 22 s.

Larger slices would save about 9 s, by arithmetic. Instead, a full laggard now discards what its arriving snapshot covers, so that no gap opens while the source's own store has room.
The replica then served after 24 s, and the scenario passed; one run each, on 12 cores.
Afterwards, 1,400 seeds with 306 discards passed, and 200 with changes of members, which had none.

## Limits

A replica that has entered an epoch without its state cannot save a checkpoint, so it discards only once per start, and [its log has a bound](catch-up-that-never-ended.md). A [long transfer](full-size-runs.md#the-second-rebuild) uses the same mechanism.

**Tests.** `LaggardReserveTest`, from `fullLaggardVotesAfterOpenCommandsHaveFilledTheReserve` on, which was expected to fail and is unchanged. A sweep prints `DISCARDED_BACKLOGS_TOTAL`.
