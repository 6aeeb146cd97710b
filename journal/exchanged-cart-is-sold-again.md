# After 48 hours, an exchanged cart was sold again

**Found by** a tester (a model), on 0.5.0.

**Symptom.** A cart was imported into one event, and exchanged into another. 49 hours later, the same import created a second sold cart with that ID.
The owner's list and the export then omitted one of the two.

**Cause.** A command that names none of a cart's events lacks their keys, so replicas can execute it before or after their archiving.
To keep the result independent of that, a sold cart was [visible to such commands](catalog-state.md#reused-cart-ids) only for 48 hours after its creation.
That treated a repeated command as a reused ID. The list was a map by cart ID.

**Options.**

| Option | Verdict |
|---|---|
| Keep every sold ID for good | Exact, but the memory grows with all sales ever, and archiving no longer frees it. |
| Count the 48 hours from the last change | Only postpones the second sale. |
| Forget carts through commands with their keys | Exact, but needs a background proposer, and 400,000 commands per 100 million carts. |
| Visible until all events are archived | Diverges: nothing orders the command and the archiving. |
| **Visible until 30 s after that, and bound the reordering** | Chosen. |

My first guess was that the staleness bound already orders commands that are seconds apart. It only makes the earlier one *known*: an undecided
instance delays no command with other keys, and a laggard executes narrow instances before older wide ones.

**Fix.** `DependencyGraph` executes no instance, speculatively or early, that is over 10 s ahead of the earliest one. It adds no edge, so it cannot deadlock or
change the order of conflicting commands. `CartRetention` applies under cluster version 2. An archiving in an earlier epoch needs no delay, which also covers carts that 0.5.0 has dropped.
A replay skips the check and the failed carts of an import, so feeds of both versions replay. Lists end only between two IDs.

**Limit.** An instance that an edge leads to still executes at once. An edge to a later instance spans at most 1 s, and needs a fast commit that missed the earlier one.
So exceeding the 30 s takes an unbroken chain of at least 20 of those. If an ID were reused just then, the comparison of results would stop the replica that differs.

**Cost.** An instance that stays undecided for 10 s now delays commands with other keys too; recovery takes at most 3.2 s. Each speculative search looks at the first instance of each coordinator.
Under version 1, the second sale remains possible, since replicas of both releases must give equal results. `CartIdTest.exchangedCartKeepsItsIdUnderTheFirstClusterVersion` is expected to fail.

**Why the checkers missed it.** The model had the same 48 hours, and the ledger checks seats, but not IDs. The ledger now rejects a second cart under a sold ID.

**Tests.** `CartIdTest`, `DependencyGraphTest.muchLaterInstanceWaitsForAnUndecidedOneWithOtherKeys`, `ViewReaderTest.pagesOmitNoCartOfAnIdThatWasSoldSeveralTimes`, and `CatalogPropertyTest` under both versions.
