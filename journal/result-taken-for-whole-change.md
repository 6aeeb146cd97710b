# The feed's users took a result for the whole change

**Found by** testers (models), on 0.5.0.

| Symptom | Cause | Fix |
|---|---|---|
| After the transfer of a partly scanned cart, ownership named the previous owner, and the seat's feed had no transfer. | The result omitted scanned items, and the index and the filters see only the result. | Under cluster version 2 the result lists them. A replay accepts both forms. |
| A seat stayed `HELD` after its event was archived and its cart released. | Results omit archived items. | Archiving is indexed, and ends the hold. |
| A blocked seat was `FREE`, and its filter lacked the block. | Only carts' results counted. | One index term per event for blocks and unblocks, and the state `BLOCKED`. |
| An unknown event, section or seat, general admission, and a time in seconds were `FREE`. | No change meant free. | `NOT_FOUND`, from the layout in the event's creation; a time before 2001 is invalid. |
| A seat filter omitted failed commands silently. | A failure has no items. | Those that name the seat are selected. A failed command on a cart in the event is selected with `failed=all`, and otherwise sets `omitsFailedCommands`. |
| Python's `Change` lacked nine fields. | They were copied by hand. | A test compares it with the schema. |

`EventSeatHistory` has an exhaustive `switch`, so a new command does not compile without a rule.

**Options that failed.**

- A term per blocked seat: one command can block 10 million.
- Finding transfers, blocks and archivings through the event's own term would work on old feeds too, but reads all of an on-sale for one query. It is only the fallback.
- Taking a hold's channel as proof of a block, or any block that a scan meets. An index of 0.5.0 lacks the new term, so the unblock would be missed, and the answer newly wrong.
- Counting a block only if its index has the term. A tester (a model) unblocked during a rollback to 0.5.0, and got `BLOCKED`. Each new index now has a marker, and one without it is searched by the event's term.
- Tracking which carts have a seat, for failed commands: a consumer can start at any cursor.

**Cost.** A free seat's query continues to its last hold outside a channel, its last block or unblock, or the event's creation, and gets 410 if that is not retained.
A seat filter also reads the event's blocks. An unsold seat is scanned twice. In segments that 0.5.0 indexed, it and a seat filter read all of the event's changes.
A seat that was scanned under version 1, in a cart of several events, is also searched by the event's term, back to that scan. At first, it kept naming the previous owner.
The other items' seat terms would be cheaper, but general admission has none. Only the current epoch's start is known to follow the finalization, so scans before a later epoch pay too.

**Why the checkers missed it.** `RandomHistoryTest` compared ownership with the state, but never drew a transfer after a scan of one of two events, and expected `FREE` for any seat without a cart.
`CartPairsTest` now applies all 256 pairs of 16 actions to a held, a bought and an imported cart, and asserts that coverage.

**Tests.** `CartPairsTest`, `EventSeatQueryTest`, and Python's `test_change_has_every_field_of_the_schema`.
