# Copies of the feed are counted without evidence

**Found by** testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| After growth from one replica to three, `member remove` ordered the only copy of the feed deleted. | The promotion raised f without f+1 copies. The newcomers then assumed that one silent peer could not have the only copy, and called themselves complete. | f rises only once f+1 members of the next epoch are complete. A feed is complete only if each gap was missing while **all** replicas answered. |
| `seatlog_feed_gaps` was 0 on an empty disk. | A replica without a snapshot knows of no rank that it lacks. | It is at least 1 until the disk has what the peers had at the start. |
| A replica with a dead feed disk made two peers free their logs, and ten sales vanished from all feeds. | It reported its checkpoint as durable, without ranges. The peers took that for "f+1 copies were counted". | An unopened feed reports nothing durable. That inference now only lets a laggard install a snapshot, and never frees a change that the replica has executed. |
| `member remove` removed the only copy of the last seconds. | A history may trail by 10 s, but the member that stayed had freed its log for them, by counting the one that left. | A feed is complete only if its disk has all that its log was freed for. After such an answer it counts no peer for 20 s. |
| By reading: a learner counted as a copy, and can be removed without any check. | | Only voters are a feed's peers. |

**Wrong guesses.** "A laggard should also wait for what a peer may yet execute." `FeedFaultTest` then found two laggards that waited for each other.
"A gap with a silent peer is simply incomplete." Then a cluster that has lost a range could never replace a dead member. So a replica stores the ranges that were lost while all answered.

**Cost.** From one or two members, the growth waits until enough newcomers have copied the feed. While a peer is down, a laggard waits for a source whose feed cannot be opened.

**Tests.** `EpochChangeTest.maxFailuresRisesOnlyWhenEnoughMembersHaveTheHistory`, `HistoryBoundsTest` and `FeedDiskFaultTest`. The simulator lowered a member's history only in a replacement, and one test of the feed expected completeness beside a silent peer.

**A race in the fix.** The evidence takes a round of reports, so `member remove` was refused just after a new cluster had begun to serve; `MembershipTest` failed in one run of CI. The command now repeats that refusal for 3 s.
