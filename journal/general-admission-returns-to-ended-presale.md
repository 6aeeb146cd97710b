# General admission returned to an ended presale

**Found by** a tester (a model), on 0.5.0.

**Symptom.** `unblock` of a channel's whole general admission got `NOT_BLOCKED` while some was held. After unblocking the rest, each expiry and refund returned its tickets to the ended channel, where they stayed unsold.

**Cause.** A channel has a quota and a taken count, and `unblock` could not lower the first below the second.

**Fix.** Under cluster version 2 it can. The free quantity is then 0, and whatever is freed above the quota returns to general sale. No record changes.

| A later `block` of the same section and channel | Verdict |
|---|---|
| Adds to the quota | Reserves less than its count, so the public could buy the rest. |
| Remembers how much was unblocked while taken | Exact, but each expiry would change a stored record of the event. |
| **Raises the quota to the taken count first** | Chosen. Those tickets belong to the channel again, until they are unblocked again. |

**Cost.** Taking a channel's general admission sums over the event's channels, as general sale does.

**Why the checkers missed it.** The model had the same rule, and the ledger does not follow channels.

**Test.** `UnblockTest`, and `CatalogPropertyTest` against the model's separate count.
