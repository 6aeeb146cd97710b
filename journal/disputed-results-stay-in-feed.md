# Wrong results stay in the feed after a dispute

**Found by** a tester (a model).

**Symptom.** A flipped bit made one replica sell seat 5 instead of seat 3, and it became `DISPUTED`. After a restart, its replay agreed with its peer, and the dispute ended.
Its feed disk rejected writes during that run, so its feed kept seat 5 for good, without an error.

**Cause.** A replay corrects the feed only by writing a later segment. Nothing required that write: the old segment and the peers' copies both let the checkpoint pass.

| Option | Result |
|---|---|
| Move all segments aside, as after a divergence | Both sides of a dispute would drop their whole history. |
| Never trust the segments after the checkpoint | Every start with a failed feed disk would keep its log, and refuse commands. |
| Mark the dispute in the feed's directory | That is the disk that fails. |
| **Mark it beside the log** | Chosen. |

**Fix.** The file `feed-disputed` exists from a dispute until the feed is known to be right. A start that finds it hides the segments after the checkpoint, and counts no peer's copy until it has written them again.

**Cost.** A replica with both a dispute and a failed feed disk keeps its log until the disk works. The status is sampled once a second, so a crash before that leaves no marker; the replay then still has to meet a failed disk.

**Test.** `FeedDiskFaultTest.logOutlastsADisputeUntilTheReplayHasReplacedItsResults`. The earlier test of that replay had a working disk, and the simulated feeds store no results.
