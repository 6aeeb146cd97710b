# The catalog's state machine

## Problem

Events and carts need rules that hold although timestamps decrease, commands with disjoint keys run in different orders on different
replicas, and each replica cleans up at its own time. 100 million carts must fit 24 bytes per seat, and a checkpoint may write only
what has changed.

## What is stored

Only carts, events, channels and bought counts are records. Seat bitmaps, deadline queues, held counts and all indexes follow from them
on loading. So a hold marks one cart and its event's time as changed, and nothing else.

| Layout for carts | Why not, or why |
|---|---|
| Copy-on-write pages, sorted by hash | Each command dirties a random page: 600,000/s would rewrite 7 GB in about 5 s. Estimated. |
| Pages per event, in the order of purchase | Equal on all replicas, but released carts are dropped at different times, so they need a second store. Designed, then dropped when checkpoints took single records. |
| Open addressing with the cart inline | One cache miss less, but queues and owner chains need stable slots. |
| 64-byte cells with hash chains | The first version: nothing is ever rehashed, but each step of a chain is a dependent cache miss. |
| 64-byte cells with an open-addressing index | Chosen. |

In a section of over 2,048 seats, best available uses a tree of upper bounds on each row's longest run. Freeing raises a bound to the maximum, and a search lowers it, so
the tree affects only the cost. Each cell has a 32-bit check value, bitmap words are stored twice, an event has a check sum, and every other word has a parity bit.

## Reused cart IDs

The first design dropped a sold cart once its events were archived below the watermark. That diverges: a hold that reuses the ID in another
event shares no key with the archiving, so one replica answers `CART_EXISTS` and another `OK`. Keeping every ID grows without bound. Now a
cart is visible to commands that name none of its live events only for a time that its own record gives, 48 hours for a sold cart, and
is dropped only after that time. An ID can therefore have two carts, and a record's key includes its creation time.

## Limits and expired holds

Another fan's hold frees expired seats without their owner's key, so it cannot lower that owner's count. A time record per owner would
add a record to each hold. Instead the count keeps expired holds until the owner needs the room. They are then credited in the order of
their deadlines and no further than needed, since a cleanup may already have dropped the earliest ones on another replica.

The first version only marked a credited cart. Then the owner's next hold could have an effective time before that cart's deadline, and a
consumer of the feed would count both. The owner's time is now the latest credited deadline. I made this change for a failure of
the property test that it did not fix: that one was an error of the test's ledger, which kept counting a released hold in an archived event.

## Results

A purchase's result lists the seats, so that the feed needs no state. The mean is 16.6 bytes, but a read of a full cart can take
4.4 KB, and the request does not show the size of a cart.

[Memory and admission](catalog-memory.md) covers that, and [the executor](catalog-executor.md) the layout and its speed.
