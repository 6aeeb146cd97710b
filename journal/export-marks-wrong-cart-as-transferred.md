# The export marked the wrong cart as transferred

**Found by** a tester (a model): two rows lost `transferred` in an export, an import and another export.

**Cause.** The export kept the IDs of the carts with any uncharged item. Under cluster version 1, two carts can have one ID, so a bought cart got the flag of the other.
A refunded cart's scanned items also got it from items that are not exported. In an event with a limit, the import then did not charge the buyer, who could buy more.
Standard error did name that limit, but as one that lost transferred seats. Without a limit the flag has no effect, and the next export omits it, as the tester saw.

**Fix.** `HiddenState` records the cart, the owner and the event, and only exported items set the flag.

**Cost.** An object per transferred cart and event, in place of a number per cart.

**Test.** `ExportImportPropertyTest` now exports the copy again, which failed at seed 10, and has a case with two limits. It had accepted any higher limit that the export names.
