# Copies of the feed kept a wrong change from before its dispute

**Found by** a developer (a model), by reading, for the archive. Another (a model) showed the other two places in tests.

**Symptom.** A replica writes a wrong result to its feed within 250 ms, and learns of the dispute up to a second later. Three copies from that time kept the change for good:
an archive, the feed of a laggard that filled its gap from that replica, and its own feed if it crashed and a peer's snapshot ended the replay early.

**Cause.** A stored range counted as final, although no quorum had confirmed its results.

| Option | Result |
|---|---|
| Copy only confirmed ranks | Not enough. Without a quorum, `backup-feed` must save what is left, and a laggard may itself be needed for that quorum. |
| Copy the end again at each run | A restore between two runs would still apply the wrong change. |
| Compare the copies of f+1 replicas | Three times the traffic, and commands of one rank can differ in their order. |
| **Prefer confirmed ranks, and record the others** | Chosen. |

**Fix.** A report names the ranges that no quorum has confirmed. `backup-feed` waits for the confirmation, and copies beyond it only after its timeout.
Whoever copies such a range first lists it in the file `unconfirmed`, and replaces it once a peer offers it as confirmed. A start lists the last 10 s after its checkpoint until the replay has written them again.
A replica lists only the last 10 s of a peer's feed: a starting peer confirms nothing, and a second copy of the history might not fit.

A reviewer (a model) then found that a replay which outran the disk evicted those seconds unwritten, so a lone replica listed them for ever. Such a replay now waits for a working disk, only while it has those seconds in memory.

**Cost.** `backup-feed` also waits for the peers' reports, which come every 250 ms. A replaced range takes its space twice.

**Limits.** Replicas of 0.5.0 name no such ranges. A feed disk that rejects writes from the crash until the next restart cannot record them. A consumer still gets changes before their confirmation.

**Tests.** `FeedArchiveTest.changeOfAReplicaThatLaterDivergesIsReplaced`, which had been expected to fail, `WrongChangeTest` and `BackupFeedCommandTest`. The simulated feeds store no results, and no test had a wrong source that still answered.
