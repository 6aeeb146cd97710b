# Three mismatches between interfaces

**Found by** a tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A `catalog` token could not read an event's version linearizably. | Only the stale read accepted both scopes. | Both do. | `CatalogCommandsTest.scopeCatalogReadsEventsButNoCarts` |
| In Node.js, `refundCart(await findCart(...))` passed the type checker, and was invalid. | It sent every property, also `state`. | It omits what only a read has. Other unknown fields remain errors. | `failover.test.ts`, "accepts a cart as read" |
| The feed showed a successful exchange without `keepsSeatCount`. | The flag was stored, but had no column. | The column `keeps_seat_counts`, which older consumers ignore. | `EventSeatQueryTest.exchangeArrivesWithItsRestriction` |

The tests of scopes ran only the command line's calls, and random exchanges never had the flag.
