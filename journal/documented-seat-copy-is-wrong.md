# The documented copy of the seats was wrong

Found by an independent tester (a model), with no fault. A copy from a seat map and the feed kept a seat held for ever, and freed
another an hour early.

**Cause.** A map has no expiries, so the end of a hold that precedes it was in neither source. The result of an `extend` has only the
earliest expiry of its seats, and the recipe took it for all of them. No test ran the recipe.

**Fix.** The recipe in docs/feed.md is now a class. It reads each held seat of the map with `get`, and computes each seat's expiry from
the command's timestamp and TTL. Replaying commands that the loaded state already reflects is harmless: `extend` takes a maximum, and
every other command overwrites the seat.

**Cost.** One read per held seat. Large inventories start from a backup. Programs that follow the old recipe must change.

**Test.** `SeatCopyTest` compiles the class from the page, and compares state and expiry of each seat with `get`.
