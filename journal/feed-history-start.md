# Feeds disagree on where the history starts

**Found by** four testers (models).

| Symptom | Cause |
|---|---|
| A restored cluster answered `from=oldest` with 503 while one replica was down. | The floor rose only when every peer had answered. |
| After the upgrade with a laggard, or after a long absence, feeds kept a gap that nobody could fill. | The floor rose only to the oldest fragment that anybody had. |
| Once retention had deleted a segment, a replaced disk voted only after copying the whole feed. | Segments end at different ranks, so fewer than f+1 peers had the oldest range. |
| That copy ignored `feed_max_disk_mib`. | Retention ran when the head advanced, and the head was 0. |

All four guessed from missing ranges why they are missing. A fifth case turned up by reading: when retention deleted changes that were still in memory, the feed never counted as complete, so no member could leave.

## Fix

A replica knows two reasons: its retention has deleted the range, or it has restored a snapshot without the feed's state, which only a backup and 0.4.0 produce. Reports now carry the rank through which the sender needs no copy for either reason.

- The history **starts** after the last gap that no answering peer offers and that somebody's reason covers. All but f peers must have answered.
- A peer that no longer needs a range counts as a copy of it.
- Any other gap is **lost** only once all replicas have answered without it. It stays an error and counts in `seatlog_feed_gaps`, unless it precedes everything, as when all feed directories were emptied.

| Rejected | Why |
|---|---|
| Raise the floor with f peers silent, without a reason | A wiped replica would give up history that the silent ones have. |
| Make the start permanent, like the floor | A silent peer with a larger limit may have more. The start is stored, but moves back when a peer offers older changes. |
| Delete fragments before the start | A replica with a large disk would lose its year of history after an absence that exceeds its peers' limit. |
| Agree on the start through the log | It changes the log's format, and retention differs by replica anyway. |

**Cost.** Three fields in the report, and more numbers in the file `floor`. Release 0.5.0 ignores both, and its reports give no reason, so the old waits remain until enough peers are upgraded.
A gap from an earlier upgrade to 0.5.0 has lost its reason, and counts as lost.

Retention now keeps its segments sorted and their size summed, instead of scanning all of them every second.

**Tests.** `HistoryBoundsTest`, whose cases for these symptoms fail on the old code, and `FeedFaultTest`. The earlier tests had one feed under retention, and restored every snapshot without the feed's state, so a restore looked like catching up.
