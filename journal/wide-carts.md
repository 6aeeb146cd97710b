# Executing carts on many events

## Problem

`platform-bundles` puts a quarter of 600,000 commands/s on carts of 2 to 40 events, each size equally often: 3.6 million items a second, where `platform` has 0.63. Five replicas on 32 vCPUs of a Xeon executed 185,000/s of it.
The executor took 5 µs per command, or about 750 ns per item, and its helpers idled. Two such carts share an event with a probability of about 60%, and half of them have the hot one, so [the lanes](catalog-lanes.md) find one component.

A cart's further events avoid the closed ones and the first tour, whose ticket limit would refuse most large carts before they take a seat.

## Roofline

On that Xeon, a dependent load takes 37 ns within 4 MiB and 100 to 130 ns from 16 MiB on, and an overlapped one 3 to 9 ns. An item needs about 12 lines: its event's slot, the event, its seats, a bitmap word, and its hold's entry and bound.
By my count it needs 350 instructions with every check of a parity bit. That is about 50 ns of loads and 70 to 130 ns of instructions, depending on the core's other thread. With 0.55 µs for the other commands,
one thread could reach 1.2 to 1.5 µs per command: 72 to 90% busy at the target, before checkpoints.

## Changes

`CatalogBenchmark -Dbundles=25` with 2,500 events. Each row ran beside the version above it, three times, since the machine's speed varied by half within minutes.

| Change | The executor's ns per command, before and after | Gain |
|---|---|---|
| The index of charges on demand | 4,164, 3,069; 4,902, 3,979; 3,538, 2,881; a fourth pair 3,655, 3,051 | 17 to 26% |
| One pass over the items | 3,299, 3,154; 4,313, 4,044; 2,630, 2,340 | 4 to 11% |
| Prefetching within the command, and the bound on full words | 2,648, 2,115; 3,048, 2,621; 3,068, 2,653 | 14 to 20% |
| Fewer loads in the searches, with [the linear checks](carts-on-the-wire.md) | 2,425, 2,449; 2,392, 2,287; 3,545, 3,393 | Under 5% |
| A loop of its own for the holds' prefetch, and one write per item | 2,264, 2,090; 2,380, 2,285; 3,191, 3,129 | 2 to 8% |
| Decoding without objects | 2,430, 2,310; 2,512, 2,322; 5,360, 4,935 | 5 to 8%, and 11 to 17% of the helper's time |

Together that is about 53% of the time.

- **The index of an owner's charges** was built for every cart in five limit groups, and dropped at its release, [so that its own command paid for that memory](small-holds-index-expired-carts.md). The memory is now reserved for as long as the cart is stored,
  and only a limit check of the same owner builds the index.
- **One pass.** Each event searched the cart for its items, and each item for an earlier one of its event. A release also freed and rewrote all cells of the cart.
- **Prefetching.** The lanes' prefetcher looked each event up a second time, and took the first item's seats for those of all. The misses of one wide cart overlap each other, so its execution now prefetches them.
  Each section also keeps a lower bound on its full bitmap words, where the search for the best seats starts.
- **Decoding** creates no objects unless an event is named twice. Distinct keys prove that no items overlap.

The ordinary workload is unchanged within the noise: 576 and 565 ns in one pair. `WideCartsTest` compares such carts with the model; the other property tests have only four events at a time.

Other traffic has no such cliff. With one run each, the executor took 320 to 880 ns per command for holds only (sold out, or expiring after 100 ms), one item per seat, an unknown channel and an even spread, against about 680 for `platform`.

## What stands in the way

**The target is missed by a factor of two.** On the Xeon, one run each of five replicas with all changes:

| Offered per second | Executed | p99, ms | Executor's cores | Replicas' cores; steal |
|---|---|---|---|---|
| 200,000, before the changes | 186,000 | 1,460 | 0.94 | 14.0; 0.2 |
| 300,000 | All for 7 s, with a p99 of 299 to 493 ms; 253,000 over 25 s | 1,449 | 0.95 | 13.8; 1.9 |
| 600,000 | 321,000, of which half succeeded | 1,634 | 0.93 | 13.7; 0.1 |

An EPYC executed 250,000 of 300,000. So a cluster gains less than the benchmark. A refused release leaves its seats to expire, and the small events then sell out; I did not separate that from the busy sibling threads.
`platform-bundles-kill-one` was not run.

The rest is flat. In the last profile, 26% waits in prefetches, and no other method has over 5%. I count about 900 instructions per item, in seven passes that each follow the references from an event to its layout again.

| Option, not built | Estimate from the profile | Why not |
|---|---|---|
| One fused pass for successful carts | 17 to 25% less time | A second copy of the rules for seats and holds, and still a miss |
| One array per event | 8% | The event's objects are mostly adjacent already |
| The hold tables on another thread | 15% | An expiry needs the table about 25 times per window |
| A graph of commands instead of components | Under a factor of two | Half of the carts have the hot event |
| Threads that each own some events, and agree on each hold's success | 1.15 µs on four threads, with 40% more CPU time | They spin in lockstep, so one descheduled thread stops all. Five such replicas do not fit 32 cores |

## Wrong guesses

- I expected a fifth from fewer loads in the searches for seats and sections, and from a tighter prefetch loop. They gained under 5% and 2 to 8%. Those loads hit the cache, and the prefetch's misses only moved to the next loop.
- I blamed the replicas' low inlining limits. With 4,000, 400 and 15 instead of 800, 120 and 8, two versions side by side differed by under 5%. 
