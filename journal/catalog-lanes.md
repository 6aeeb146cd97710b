# Executing the catalog in lanes

## Problem

[One executor thread](catalog-executor.md) saturated at 350,000 commands/s of the platform workload, against a target of 600,000 with half of them on one event. Small changes had gained 5%.

The figures below are from a virtual Intel Xeon at 2.5 GHz whose other cores were busy, unless noted. Its speed varied by half within minutes, so each comparison
ran both versions at once or in turn. A random load there takes 140 ns, or 10 to 20 ns if many overlap.

| Share of one thread's 2.2 µs | % |
|---|---|
| Decoding, checking keys, encoding the result | 13 |
| Prefetching | 22 |
| Seats, deadlines and control flow | 28 |
| Index by ID, cells, index by owner, limit counts | 23 |
| Cleanup | 4 |
| Checkpoints | 9 |

## Options

The hot event's commands are serial, so no split by keys gains more than a factor of two on the execution. Only the last option was built; the others' figures are estimates from the profile.

| Option | Executor's share of the old time | Verdict |
|---|---|---|
| One leaner thread | 55% | The flat commands below show that even this was too hopeful. |
| A pipeline by table: events on one thread, carts and owners on others | 45%, and 60% with 250,000 events | Three threads in lockstep, which spin, and need a bypass for a cart that is still in the pipeline. |
| Lanes by event, with a lock or a CAS per table access | 50% | Each lock's line moves between cores, and the tables' layout would depend on timing. |
| Lanes by event, with the tables' writes in a second phase | 50% | Two barriers per window, which ends at each repeated owner. |
| **Lanes by event and by table segment** | 45% | Chosen: no lock and no second phase, and the executors' logic stays as it was. |

## Design

- The index by ID and the limit counts have 16,384 segments, each an array that grows by itself. A cart's or an owner's segment is treated like a key.
- `LaneScheduler` finds the connected components of up to 512 commands by union-find, from their keys alone, so it runs with the decoding on another thread.
  The largest component takes lane 0, which the executor runs itself. It has 62% of the commands: the hot event, the events that its two-event carts link, and chance collisions.
- The executor then runs each lane that no helper has started. Helpers park between windows. A batch of under 96 commands has one lane.
- Each lane gets its free cells before the window starts, and keeps its own marks. So slots and checkpoint bytes do not depend on threads or timing.
- A command must write nothing outside its keys, not even unsaved state. Three things did:
  - An expiry set a flag in its cart. That now follows from the event's time.
  - The heap of deadlines kept stale entries, and read arbitrary cells to drop them. `HoldTable` removes an entry when its hold ends, and finds expiries through a tree of lower bounds.
  - Crediting an expired hold rewrote its cell. The flag now has its own half word.
- There are four lanes. Released carts are removed by one more task, in the segments that the window does not use.

`CatalogLanesTest` compares real threads with the sequential model, and their checkpoints byte by byte. It fails when the scheduler ignores shared segments. It did not fail when the cleanup
ignored them, so `LaneScheduleTest` checks that rule directly. The simulator splits every batch, and runs the lanes in a random order.

## Each change's gain

`CatalogBenchmark` with 2,500 events, in ns per command. The helper threads' time is CPU time, and the rest is elapsed time.

| Change | Before | After |
|---|---|---|
| Lanes, with the codecs on another thread | 1,322 on the executor | 729, and 655 in lanes and 295 in codecs |
| Commands as flat words, results as bytes, and prefetch loops without a list | 1,564 and 1,523 per command of lane 0 | 1,359 and 1,387 |
| Cleanup beside the lanes | 106 to 112 of cleanup on the executor | 12 to 15 |
| Held seats counted from the owner's carts, not in the limit counts | 1,066 and 878 per command of lane 0 | 978 and 805 |
| A fourth lane, with 50,000 events and only two helpers | 663 and 688 | 664 and 628: within the noise |
| Checkpoints encoded on the lanes' threads, in the same runs | 122 and 147 | 122 and 120, before the slices were doubled |
| **All together, on the executor, with cleanup and checkpoints** | **1,644, 1,228, 1,284** | **644, 615, 665**, and 820 to 880 on other threads |

The price is CPU time: about a fifth more in all, for the scheduling, the wake-ups and the headers of more segments.

## In a cluster

Each row is one run, and every check was clean. The executor's time includes the graph, the listeners and the captures.

| Machines and load | Result | Executor |
|---|---|---|
| Five replicas and the bench on 4 cores; 1,000/s on one event for 30 s | No refusal; p99 215 ms | 0.02 cores |
| Three replicas and the bench on 12 cores; 300,000/s on 2,500 events | No refusal; p99 234 ms with a quorum at 226 ms | 1.27 µs, of which 0.57 in windows. It was not busy, so it also decoded. |
| Five replicas and the bench on 32 virtual cores of an AMD EPYC; the scenario `platform` | 537,000/s of 600,000; p99 1,203 ms, and the same outside the hot event and for successful holds | 1.45 µs, from 2.7 |
| The same; `platform-kill-one` | Each second's p99 was 229 to 287 ms before the kill, and 349 to 510 ms until the restart. Then it overloaded: 6% refused, slowest answer 2,615 ms | 0.81 cores |
| Five voters on 8 virtual cores each; 250,000 events, before the last three changes | 580,000/s of 600,000; p99 1,101 ms | 1.3 µs |

A run with 250,000 events on the 32 cores did not end within its limit of 330 s.

## What stands in the way

[The fast path](catalog-fast-path.md) continues from here.

- The target was 0.8 µs in a cluster, and the executor takes 1.3 to 1.45: twice its time alone. I did not separate shared hardware threads, shared caches and the costlier commands of an overload.
- On 32 cores, the helpers ran for 0.70 cores and waited in the run queue for 0.48. A lane that has started and is descheduled stops the executor, for up to 27 ms.
- An overload sustains itself. A refused release leaves its hold to expire, which costs more, and keeps the cart for 60 s instead of 10.
- Lane 0 is the floor. By the profile, 54% of it uses the tables of carts and owners, not the event. The next factor needs that work on other threads, as in the pipeline by table.

## Wrong guesses

- I expected a third from flat commands, and first measured nothing. Only concurrent runs that timed lane 0 alone showed their 11%.
- I then blamed cache lines that move between cores. Switching variants every 100 windows in one process refuted that:

| Variant, ns per command of lane 0 | Prefetch | Execution |
|---|---|---|
| Unchanged | 407 | 913 |
| All lanes on one thread | 398 | 880 |
| Prefetching twice | 587 | 929 |
| No prefetch | 0 | 1,853 |
| Prefetching 16 commands instead of 48 | 471 | 921 |

So lane 0 waits for memory for about 220 ns, and spends the rest on instructions and mispredicted branches, in dozens of methods of under 8% each. Higher inlining limits, no loop
optimizations and the parallel collector each changed it by less than the noise of 10%.

## Stalls

A sampler found the executor stopped for 70 ms in clearing the marks of limit counts, and for 35 ms in the cleanup, where the stack of tombstones doubled. Counts now have no marks, and stacks grow by pages.

## Warm-up

No batch of the JIT warm-up was split, so the helper threads never started, and most of the scheduler stayed out of the optimizing compiler. It now sends bursts on eight events. I checked that both happen, and did not measure the gain alone.

## Holds over a limit

Such a hold listed all held carts of its owner, to find expired ones. An index by deadline for all carts would need two more links per cell. `HeldCharges` instead
keeps one for each owner with over four held carts. It is built from a few hundred carts at most, because one hold in 64 checks its owner's count, chosen by its slot.
