# The speed of the catalog's executor

## Problem

One executor ran 271,000 commands/s of the platform workload, against a target of 600,000. A restore took 2 s per million carts, and listing an
owner's carts stopped execution in proportion to their number.

## Roofline

A C program read random lines on the virtual machine (AMD Zen 4, with other load), and waited after each group of loads. In ns per line:

| Table | 1 load at a time | 4 | 16 | 64 |
|---|---|---|---|---|
| 64 MiB, small pages | 465 | 85 | 29 | 22 |
| 64 MiB, huge pages | 229 | 69 | 26 | 20 |
| 4 GiB, small pages | 859 | 204 | 136 | 117 |
| 4 GiB, huge pages | 593 | 137 | 80 | 60 |

So a dependent miss costs ten overlapped ones. A command needs about 8 lines outside its event: the index, the cell, the owner's bucket, the limit count, and later
the cleanup and the checkpoint. Half of the commands need about 13 more of a cold event. That is 0.3 to 0.9 µs if all overlap, and over 3 µs if none does. The heap already has huge pages.

## Design

The first version prefetched from the keys alone, which name neither a section nor seats, and its hash chains were dependent misses by construction.

- `CommandWindow` decodes 48 commands ahead. `Prefetcher` then loads one level of references at a time for all of them, in loops short enough for the reorder buffer.
  Cleanup, checkpoints, restores and hold queues use the same `PrefetchList`.
- The index by ID is open addressing with the whole hash in the entry, so a new ID reads no cart. Its segments grow at different loads, or all would rehash within seconds.
  The probe order depends on the capacity, because a restore inserts in the order of a larger table.
- Each bucket by owner is a treap through the two links that the chains had. A page of carts takes steps of 128, between which commands execute.
- A section of up to 2,048 seats is scanned by words, which is fewer lines than its tree of row bounds.
- Carts and limit counts have 16 shards. After the blocks, each of 8 threads scans all cells and takes only its own events, and then its own owner buckets. I did not
  build the alternative with a lock per event, whose lines would move between cores for each cart.

## Measured

`CatalogBenchmark`, CPU time per command with the cleanup, one run each:

| Version | Cores | 2,500 events, µs | 250,000 events, µs |
|---|---|---|---|
| Chains, prefetch by keys | Beside other load | 4.3 to 5.4 | |
| Staged prefetch | Beside other load | 2.1 to 2.3 | |
| Staged prefetch | Idle machine | 1.2, and 0.12 for checkpoints | 1.55, and 0.17 |

With 250,000 events the heap holds 21.5 bytes per seat, an import takes 0.86 µs per cart, and 103 million carts are restored from memory in 12 s.

Five replicas and the bench on 32 cores executed 355,000/s of an offered 600,000, at about 2.7 µs of the executor thread each. The catalog took 69% of that, and so
1.5 times its time on an idle machine; the profile has the same shape in both.

With all changes below, one five-region cluster on 32 otherwise idle cores ran these loads in turn, once each. Every check was clean and complete.

| Load | Result |
|---|---|
| 1,000/s on one event, 20 s | p99 215 ms |
| 300,000/s on 2,500 events, 20 s | No refusal; p99 266 ms, also outside the hot event and for successful holds; worst second 301 ms |
| 450,000/s and 600,000/s, 20 s each | About 340,000/s and 370,000/s executed, the rest refused; p99 1,511 and 1,391 ms |
| 300,000/s for 40 s, with a kill at 15 s and a restart at 25 s | 12% refused; slowest answer 2,440 ms. The p99 passed 1 s within 4 s of the kill, and was still over 500 ms at the end. |

The spikes at 300,000/s and the overload after the kill are not traced.

## What gained little

I expected a quarter from the following changes together, and measured 5% side by side (2.30 and 2.19 µs): an event's fields in its object instead of an array with parity bits, a
check value of independent products, one prefetch stage less, rarer compaction of hold queues, and paths without lists and sorting for one item.

What remains is flat: 35% waits in prefetches, 9% decodes, and the rest is spread over dozens of methods at under 3% each. A command thus costs about twice
what its memory accesses alone would. The next factor needs a second executing thread, or commands and results that are never objects. [Lanes](catalog-lanes.md) later added both, and replaced the window, the prefetch list and the hold queue.

Rarer compaction made each pass over the hot event's queue longer, by my estimate 4 ms, so a step now examines 48 entries.

## The checker

The bench's model took 4.3 µs per command on one thread, and left a run at 330,000/s partly unchecked. It now has primitive maps, a linked list of holds instead of a
tree, and twice the backlog. My first list was slower than the tree: an exchanged hold keeps its old deadline, and was searched for from the end.
A prefetch for the model gained 6 to 8%, and is only in the history ("Experiment: prefetch in the catalog model").
