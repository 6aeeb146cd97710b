# After an archiving, a cart as read was unusable

**Found by** a tester (a model), on 0.5.0.

**Symptom.** After the first show of a tour was archived, a cart from the owner's list got `EVENTS_MISMATCH` for every command, also the scan at the second show.

**Cause.** A command must name archived events too, since they are its keys. Reads omit their items, and had no other list of events.

**Options.** Commands could omit archived events, but only [30 s after the archiving](exchanged-cart-is-sold-again.md), and only under cluster version 2. Reads omit the items at once, so that would leave a gap.

**Fix.** `CartInfo.events` and the export's column `events` list all of them. The three client libraries use it, and a Node.js or Python `Cart` is a `CartRef`. It needs no cluster version.

**Cost.** One more list per cart in a page. A caller that derives the events from the items must change.

**Why the checkers missed it.** Their commands took the events from earlier commands, never from a read. `CartPairsTest` now builds each command from the owner's list.

**Test.** `CatalogClusterTest.cartAsReadSufficesForCommandsAfterOneOfItsEventsIsArchived`.
