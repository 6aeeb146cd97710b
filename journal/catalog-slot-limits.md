# The widths of the catalog's slots

**Found by** a model, by reading 0.5.0. Neither was run at its size.

**Carts.** A cell's slot has 31 bits, while the largest `catalog_seats` allows 8 billion carts. With over 128 GiB of cells, an overflow would have stopped every replica, also at each restart.
The memory account now ends at 112 GiB whatever the heap is, so such a cluster refuses new carts instead. Test: `AccountedLogTest.catalogCannotOutgrowItsSlotsInAnyHeap`.

**Events.** An item has 24 bits for its event's slot, and an archived event keeps its slot, so the 16,777,216th event gets `CATALOG_FULL` for good. This stays, and the manual now states it.
Reusing slots would not lift it by much: an archived event must keep its ID taken, and those records take 6.7 GB by then. It is a refusal, and changes nothing. An export for `import` leaves the archived events behind.
