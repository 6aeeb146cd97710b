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
| 64-byte cells with hash chains | Chosen. The bucket count follows from the capacity, so nothing is ever rehashed. |

Best available uses a tree of upper bounds on each row's longest run. Freeing raises a bound to the maximum, and a search lowers it, so
the tree affects only the cost. Each cell has a 32-bit check value, bitmap words are stored twice, and every other word has a parity bit.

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

A purchase's result lists the seats, so that the feed needs no state. The mean is 16.6 bytes, but an exchange of two full carts can take
8.7 KB, and the request does not show the size of a cart. Admission reserves 17 bytes: the maximum would admit a hundredth of the commands.
That is a [known issue](../docs/known-issues.md#known-issues).

## Speed and memory

`CatalogBenchmark` in the bench's tests runs the platform workload on the catalog alone. A command takes 54.5 bytes in a batch.
With 250,000 events, 500 million seats and 100 million carts, the heap holds 17.9 bytes per seat.

The goal was under 1 µs per command, and it is missed. I had counted three cache misses of 100 ns. A dependent load costs 200 to 330 ns on
this virtual machine, and the profile is flat over about a dozen of them: the chain heads and cells, the limit count, and six arrays of a
cold event. With `--events 1` a command still took 2.5 µs.

| 2,500 events, the first 5 s of load, CPU time on busy cores, each group run side by side | µs per command |
|---|---|
| Chain heads and cells prefetched for a whole batch of 500 | 3.9, 4.1 |
| Also events and limit counts, and twice the buckets | 4.0, 4.2 |
| The same in windows of 64 keys, just before their commands | 3.2, 3.4 |
| The first variant again | 3.7, 3.8, 3.8 |
| Windows, the original buckets, and a sixteenth as many for held carts (chosen) | 3.2, 3.2, 3.2 |

Those 5 s precede the removal of released carts, and a longer run grew from 4.6 to 6.8 µs within 20 s.

Five replicas and the bench on 32 otherwise idle cores, one run each, with the second variant:

| Load | Result |
|---|---|
| 600,000/s on 2,500 events for 40 s | 271,000/s executed, the rest refused; p99 1,327 ms |
| 200,000/s for 22 s, one replica killed | No refusal; p99 491 ms, slowest answer 720 ms. A second before the kill already had a p99 of 473 ms. |
| 1,000/s on one event for 20 s | p99 211 ms |

271,000/s is what one executor does at 3.7 µs, though the replicas were not profiled. Not tried yet: one array per event instead of six, flat
bucket arrays without page headers, the cart inline in its hash table, released carts in a ring outside the cells, and queue entries that
can be validated without their cart.
