# A jump of one peer's clocks lengthens holds

**Found by** an independent tester (a model), on five processes. After both clocks of one replica jumped forward by 10 s, some holds at the
other four lasted longer by its whole offset. With a jump of 0.4 s every 0.1 to 0.2 s, they refused 35 to 51 of 120 holds. No hold expired early.

**Cause.** Since [the fix for resumed replicas](slow-clock-shortens-holds.md#a-replica-that-resumes-from-a-freeze), one peer's gain discards all samples.
The lag then came from the first bare majority, which could include the fast clock. A near peer that kept jumping discarded the samples
again before the distant ones had answered.

**Fix.** Every gain of a sampled peer still discards all samples. If the first majority then shows a lag, commands wait for the other recently sampled
peers, for at most 400 ms. A peer that alone gains twice within 1.2 s is not sampled for 10 s (`ClockJumpFilter`). It then proves nothing, like a peer that is
down. It is sampled again at once if another peer gains too, or if a majority needs it.

**Cost.** A jump still delays proposals by a round trip. On processes, holds started up to 0.47 s after their submission, and none of 480 was refused.
A replica that was itself frozen waits for its most distant peer instead of the nearest majority.

**Tests.** `PeerClockJumpTest`.

**Limits, by reading the code.** Each jump still delays proposals if two peers keep jumping, or if the majority needs the one that does.
