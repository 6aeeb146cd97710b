# A state with a double sale could be neither exported nor restarted

**Found by** a tester (a model), who changed both copies of a bitmap word in a running replica.

**Symptom.** The replica sold a seat twice, and became `DIVERGED` or `DISPUTED`, as promised. But every export of its state then failed with "has the bit true already",
so the operator could not learn who had paid. A disputed replica also failed at each start.

**Cause.** A restore derives the bitmaps from the carts, with the assertion that no seat is taken twice.

| Option | Verdict |
|---|---|
| Exports skip the bitmaps | The disputed replica still cannot start and vote. |
| Treat the checkpoint as damaged | The replica would fetch a peer's state, and overwrite the evidence. |
| Only drop the assertion in a restore | The refund of the second cart would stop every replica that has this state, at each start. |
| **Count the further carts of such a seat** | Chosen. The seat is free only after the last one. |

**Fix.** A restore logs an error with the event and the seats, and gives that event `DuplicateSeats`. Oversold general admission sells nothing until enough is freed. The section's counts include both carts.

**Cost.** One null check per change of a bitmap. A backup with a double sale can now be restored, with that error in the log.

**Why the checkers missed it.** The bit-flip tests stop at the check value, and the simulator exports no diverged state.

**Test.** `OversoldStateTest`.
