# A rank was presented as a time

Found by testers (models) on 0.5.0, without any fault. Ownership called a sold seat `FREE` for 6 of 7 contended purchases, a reader's list lacked a cart from 44 ms before
its `asOfMs`, and `advance-backup --time` omitted a purchase. On voters, 285 of 360 reads with `asOfMs` equal to a command's `timeMs` lacked that command.

**Cause.** The feed sorts by rank: a command's timestamp, raised to that of its predecessors. Without lookahead, the earlier of two commands often executes second.
"Complete through the rank R" was printed as a time, although clients see only timestamps. Separately, `micros / 1000` names a millisecond that has only begun.

**Fix.** `CompleteTimes` is the one definition. The sequencer knows the executed commands above the head, so each block gets its exact complete time: the lowest
pending timestamp minus one. Readers receive it with the block. Ownership starts its backward scan later, at the last change whose time is not after the requested one.

| Option | Result |
|---|---|
| Subtract the staleness bound of 1 s everywhere | Every reader would be 1 s older, which is its whole target. It is no strict bound either, see below. |
| Show ranks as the timestamps | Results already contain times, and expiries depend on them. |
| Store the complete time in the segments | Exact for all history, but a new format, and absent from existing feeds. |
| **Samples for the last 10 s, and a bound for older ranks** | Chosen. |

I first assumed that a rank exceeds its timestamp by at most the staleness bound. That holds for one edge, but the graph has edges only between conflicting instances, so a chain over
different keys adds up. Each link adds about a message delay, and needs an earlier command that its successor has not seen. The bound of 10 s, which the replay's cleanup already assumed, takes 80 such links in a row at 125 ms.

**Cost.** `asOfMs` is up to 1 ms earlier, and under contention a reader's is earlier by the inversion. A reader that follows a voter of 0.5.0 gets no complete time, and assumes 1 s.
An ownership query also reads the seat's changes of the following 10 s.

**Why the tests missed it.** `RandomHistoryTest` has decreasing timestamps, but compared states only at pauses, where ranks and timestamps agree. `CompleteTimeTest` and `ReaderClockTest` ask in between.
