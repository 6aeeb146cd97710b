# Two late commands that the cluster cannot recognize

Both were known limits of 0.5.0, and stay open. A model built one fix for each, without checkpoints, in the commit "Experiment: fail releases by their request time, and keep the IDs of ended carts". Both failed.

## A late release of numbered seats ends the owner's newer hold

A release names only seats and an owner. Take hold, release, hold, release, each under a new request ID. The last may repeat the first release, or be meant for the second hold.

The experiment stores the time in each hold's request ID, and fails a release with an earlier one. With the second hold at 100.2 s, and the last release executed at 100.9 s:

| The last release | Time in its ID | Expected | Today | Experiment |
|---|---|---|---|---|
| Repeats the first | 100.9 | `NOT_HELD` | **`OK`** | **`OK`** |
| Is valid | 100.9 | `OK` | `OK` | `OK` |
| Was delayed by 0.9 s | 100.0 | `NOT_HELD` | **`OK`** | `NOT_HELD` |
| Is valid, with an ID in whole seconds, as in the tutorial | 100.0 | `OK` | `OK` | **`NOT_HELD`** |
| Was delayed by 30 s | 70.9 | `NOT_HELD` | **`OK`** | `NOT_HELD` |
| Is valid, from a clock that is 30 s behind | 70.9 | `OK` | `OK` | **`NOT_HELD`** |

In each pair of rows, the cluster receives the same bytes at the same times, so no rule is right for both. A tolerance does not help: the retry window bounds both the delay of a release and the lag of a usable clock.
Today's answers are at least linearizable, whereas the experiment says `NOT_HELD` about a held seat.

Only the caller can tell the two holds apart, by a new field or, as today, by a new owner ID per hold or by carts.

Test: `SeatInventoryTest.lateReleaseLeavesTheOwnersNewerHold`.

## A hold without `notAfterMs`, repeated after its cart is forgotten, holds again

Under a new request ID, it differs from a first hold only in that its cart ID has occurred before. Callers choose any 64-bit IDs, so recognizing that takes a record of each, of at least 5 bytes among 100 million.

The experiment keeps those IDs in a hash set per event, until it is archived. That passes the test below. But 5,000,000 holds and releases left 64 MiB in an event of 50 seats.
At 133,000 holds/s that is 6 GiB per hour, so a caller that follows the manual would fill the catalog, and every event would refuse new carts.

| Other option | Verdict |
|---|---|
| Bound the set, or keep carts for longer | Only moves the time from which the hold repeats. |
| A filter with false positives | Fails first holds, and ever more of them. |
| A default for `notAfterMs` from the request ID | The repetition has a new one. |
| Require `notAfterMs` | Exact, and the libraries send it, but every other caller would break. |

It sells nothing twice: a bought cart [keeps its ID](exchanged-cart-is-sold-again.md), and the second hold expires.

Test: `CartIdTest.holdWithoutNotAfterIsNotRepeatedOnceItsCartIsForgotten`.
