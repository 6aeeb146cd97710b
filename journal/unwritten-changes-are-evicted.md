# The feed evicts changes that no disk has

**Found by** three testers (models).

**Symptom.** A burst of 30,000 purchases of large carts, or hedges while all feed disks were full, removed the same changes from every feed.
Then either the cluster refused all commands, also after restarts, or it continued without them and freed its log: 44,994 of 76,008 holds remained, and no error said so.

## Causes

- `RecentChanges` was a cache and the writer's queue at once, and evicted at its capacity whatever was written. Only admission protected it, with half of the capacity for
  commands in flight. Admission did not count their results, let every retry pass, and has no say in a replay.
- If no replica had a segment yet, the gap filler took the evicted range for the time before the history, and raised the floor. The floor counted as durable.
- The sequencer's queue counted commands without their results.

One tester's control, with free disks, once left four replicas refusing for 90 s after a restart of all. It passed when repeated, so this is by reading: the log had up to 70,000 holds of
600 bytes since its checkpoint, memory had 16 MiB, and a replay on busy cores outruns the writer, which first seals the last segment. The same eviction follows.
`FeedDiskFaultTest.replayWaitsForTheWriterInsteadOfEvictingChanges` shows that state on the old code. The 502 changes that went missing without pauses were commands in flight, beyond the 8 MiB left for them.

## Options

| Option | Result |
|---|---|
| Reserve each command's largest result at admission | A purchase can return 256 items, so ordinary sales would be throttled. It does not cover a replay or a laggard. |
| Regenerate evicted changes from the log | Results need the state at that time, so it takes a second state machine or a restart. |
| Spill to the data directory | That is usually the disk that is full. |
| **Execution waits** | Chosen. The log already bounds what waits for a slow executor, and the replica keeps voting. |

## Fix

A block leaves memory only when this disk or f+1 peers have it. At the capacity the sequencer waits, and the executor behind it. It never waits for commands above the watermark, since only execution frees those.
`FeedGate` refuses retries at three quarters, so that hedges do not stop reads. A replica that is told to stop discards the sequencer's further output instead of waiting; its log still has those commands.
Only retention raises the floor, see [where the history starts](feed-history-start.md).

**Cost.** A burst above the capacity now runs at the speed of the feed's disk. While too few disks write, an unknown outcome can stay unknown until they do.
`bin/bench-feed seats 15000000`, three alternating runs on 24 cores with a load average near 80, with all of this release's changes to the feed:

| | 0.5.0 | Now |
|---|---|---|
| Sequencer, ns per command | 116, 91, 104 | 141, 150, 118 |
| Writer, ns per command | 103, 73, 82 | 126, 127, 93 |
| Durable commands, million/s | 5.0, 4.7, 5.1 | 9.3, 5.9, 9.0 |
| A seat's owner, median ms | 0.8, 0.9, 0.8 | 1.6, 2.6, 1.4 |

A backlog of a quarter now wakes the writer at once. The higher CPU time was [mostly noise](feed-packing.md#wrong-guesses).

## Tests

`FeedFaultTest` runs three real feeds over a file system with seeded faults: read-only, full, slow and unreadable disks, silent peers, crashes, replaced disks, a size limit, and bursts of twice the memory.
All six seeds fail on the old code. Also `FeedDiskFaultTest` and `FeedGateTest`.

The simulator missed it because it replaces the feed, which has threads and files. The feed's own tests stopped their load at the refusal, and had no results.
