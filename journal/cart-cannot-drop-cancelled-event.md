# A cart could not drop a cancelled event, and an exchange could replace a refund

**Found by** a tester (a model), on 0.5.0.

**Symptom.** With one of its events cancelled, a cart could only be refunded whole, which put its other paid seats on sale. The tutorial hid that by scanning first.
Conversely, a token with only the scope `sell` freed sold seats by exchanging them for fewer.

**Cause.** An exchange freed everything and allocated anew, so seats that the cart already had needed an open event, their channel, and room in the limit.
Scopes went by the operation, but only the state shows whether an exchange shrinks a sale.

**Options.**

| Option | Verdict |
|---|---|
| A refund of selected items | A new command, for what an exchange can express. |
| Always keep the items that a cart has | Changes the charges and pools after exchanges that 0.5.0 accepts, and a replay does not know the version. Showing it in the result would break consumers that apply `freedItems` and `items`. |
| **Keep them if allocating anew fails** | Chosen. Every earlier success has the same effect. |
| Read the cart before proposing, for the scope | A purchase can overtake the read, and streams would have to wait. |
| **Let the command carry the restriction** | Chosen. The front end sets `keepsSeatCount` for a token without `refund`, and a reader forwards it. |

**Cost.** Both need cluster version 2. A failing exchange is tried twice.
The benchmark's model cannot ask for the version, and moves to the second at the first result that needs it.

**A tester (a model) then found three faults in this fix.**

- The restriction changes a command's bytes, so a retry across `upgrade finalize` got `REQUEST_ID_CONFLICT`. After a conflict, `ExchangeRetries` now looks up the other encoding.
  Deciding by the request ID's time would need the time of the finalization, which no later epoch has.
- Version 1 ignored an explicit `keepsSeatCount`. It is now invalid, like an import's `transferred`, and a reader adds the restriction only under version 2.
- General admission was matched greedily per item, and so failed in another order. It now counts per section, pool and charge, with equal counts first.

**Why the checkers missed it.** The model had the same rule, and random exchanges almost never named a cart's own seats. `RandomCommands.withPartialExchanges` now does.

**Another tester (a model) found two in that repair,** both on a node that had missed the finalization. A paused reader forwarded 20 of 20 exchanges of a `sell` token without the restriction,
and an empty voter called the retry of an executed exchange invalid. While it knows only version 1, a node that [may be outdated](final-answer-beside-open-attempt.md) now refuses both.
A reader learns the epoch by polling, so it still applied the old rule, and the old capacity, for 500 ms after the change, or after it had caught up.
My first guess was that it must forward the caller's scopes. A lease is enough, and also covers the capacity: a reader counts as current for 2 s from a query that a current voter has answered.
`upgrade finalize` and `capacity` wait that long before they exit with 0. `ReaderClockTest.currentStateProvesNoEpochWithoutARecentConfirmation` shows it.
A third tester (a model) read that a retry with the other restriction kept its false `REQUEST_ID_CONFLICT` if the lookup of its first result timed out. The lookup now also reports true conflicts, and without its answer the outcome is unknown.

**Tests.** `PartialExchangeTest`, `ExchangeScopeTest`, `ExchangeRetriesTest`, `CatalogCommandsTest`, and the tutorial.
