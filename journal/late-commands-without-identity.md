# Two late commands that the cluster cannot recognize

Both were known limits of 0.5.0, and stay open. A model analysed them; no option below was built.

## A late release of numbered seats ends the owner's newer hold

A release names only seats and an owner. Take hold, release, hold, release, each under a new request ID. The last may repeat the first release, or be meant for the second hold.
The cluster receives the same bytes in both cases, so no rule is right for both.

| Option | Verdict |
|---|---|
| Fail a release whose request ID is older than the hold's | Covers a delayed release, but not a repeated one. It stores a time per held seat, and fails valid releases from a client whose clock is behind another's. |
| Let the release name the hold's expiry | Exact, but a new field that every caller must send. A new owner ID per hold does the same today, as do carts. |

Test: `SeatInventoryTest.lateReleaseLeavesTheOwnersNewerHold`.

## A hold without `notAfterMs`, repeated after its cart is forgotten, holds again

Under a new request ID, it differs from a first hold only in that its cart ID has occurred before. Callers choose any 64-bit IDs, so recognizing that takes a record of every ID for good.

| Option | Verdict |
|---|---|
| Keep each ID | 8 bytes or more per hold: 90 GB a day at 133,000 holds/s. |
| Keep it until the event is archived | The same during one on-sale, and holds that were never bought would exhaust `maxCarts`. |
| A filter with false positives | Fails first holds. |
| A default for `notAfterMs` from the request ID | The repetition has a new one. |
| Require `notAfterMs` | Exact, and the libraries send it, but every other caller would break. |

It sells nothing twice: a bought cart [keeps its ID](exchanged-cart-is-sold-again.md), and the second hold expires.

Test: `CartIdTest.holdWithoutNotAfterIsNotRepeatedOnceItsCartIsForgotten`.
