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

**Cost.** Both need cluster version 2. A failing exchange is tried twice. A restricted exchange has one more byte, so its retry gets `REQUEST_ID_CONFLICT` if the token's scope `refund` or the cluster version has changed in between.
The benchmark's model cannot ask for the version, and moves to the second at the first result that needs it.

**Why the checkers missed it.** The model had the same rule, and random exchanges almost never named a cart's own seats. `RandomCommands.withPartialExchanges` now does.

**Tests.** `PartialExchangeTest`, `ExchangeScopeTest`, and the tutorial.
