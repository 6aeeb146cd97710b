# The export for `import` cannot be imported

**Found by** testers (models). A transfer had taken an owner above the ticket limit, so the import failed that cart, and its paid seats stayed free. An event whose blocked seats were all held was written as open.

**Cause.** The export was built on the public views, which show neither who is charged for a seat nor a channel's taken seats.

**Fix.** `HiddenState` gives it those, and `ImportAdapter` names the events of each omission. A transferred cart has a column, and `ImportCarts` a flag, so that it counts against nobody, as in the source.

| Option for transferred carts | Result |
|---|---|
| Raise the event's limit | Everybody could buy more, and no command lowers it. |
| Let imports exceed limits | Breaks a documented rule, charges the wrong owner, and can overflow a count. |
| Import, then transfer | Needs the scope `sell`, and cannot be resumed in between. |
| **A flag in the command** | Chosen. It is one trailing byte, which a replay sees. |

The buyer's count of transferred seats is still lost, and named. A cart that mixes bought and transferred items counts as transferred. Of two carts with one ID, the second gets a new one.

**Cost.** The flag needs cluster version 2. The export holds 8 bytes more per cart.

**Test.** `ExportImportPropertyTest`. At first it missed the old rule for blocks, since random commands almost never take a whole channel; it now does that on purpose. The earlier test had one catalog, whose only transfer went to an owner without seats.
