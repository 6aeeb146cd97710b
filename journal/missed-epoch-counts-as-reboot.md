# A voter that missed an epoch counted as rebooted

**Found by** two independent testers (models), on processes. Two of five voters were down during `member add`. When they returned with their position markers and a third crashed,
four intact voters refused everything until the fifth came back.

**Cause.** Only the incarnations that the seal named could vote without a rejoin, and it named those that served. The rule exists because a member can vote in the new epoch, lose its disk,
rejoin the old one through members that have not left, and so look current. It also caught every member that was merely down, and a promoted learner that restarted.

| Option | Why not |
|---|---|
| Name the absent members too | The proposer can know an incarnation that no quorum has stored, which a wiped member may choose again. A member that misses two epochs never sees the first seal. |
| Any current log may vote | It founds twice (`founding.pml -DFOUND_TWICE`). |
| **A current log whose last rejoin precedes the end of its epoch** | Chosen. It needs no message, so it applies to version 1. |

A rejoin after the end T learns beyond T. A quorum has used timestamps up to T, so one of the peers that answer has stored a limit of at least T. It has also logged a time of at least T − 2.9 s,
since a replica stays within 2.1 s of its stored time and logs that every 0.8 s. The rejoin's bound is the lower of that limit and that time plus 3.6 s, and it learns one more second.
I had [rejected such a rule](epochs.md) for depending on the size of limits; it depends on these constants, but on no timing.

A notice of a later epoch than the next does not tell T. The executed watermark never passes T, so it stands in, and the replica waits for its executor if the snapshot's is too low.

A learner now stores its nonce and writes the position marker once it has offered itself. The nonce lasts as long as the marker confirms the log.
It is in a field of `MembershipState` that a learner does not use, so that 0.5.0 still reads the log.

**Limit.** A learner that crashes within the second of its promotion, and misses a further change too, rejoins as after a reboot. So does a voter that crashes before it has executed up to its last rejoin, and misses two changes.

**Why no check found it.** The simulator of epochs checks progress only after all members have returned. It now also checks that a voter with a current disk enters each epoch without a rejoin.

**Tests.** `EpochChangeTest.votersThatHaveMissedChangesCompleteAQuorum`, `promotionSurvivesTheRestartOfAllLearnersAfterItsSeal`, and
`wipedFounderThatHasRejoinedTheRetiredEpochDoesNotFoundAgain`, which fails if any current log may vote.
