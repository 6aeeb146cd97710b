# A graph over instances, with early execution

## Problem

The first design had one graph node per command. At the target of 4,000,000 commands/s that leaves 250 ns per command for
edges, a cycle search, deduplication and the seats together. The last two alone take about 200 ns
([applier-speed.md](applier-speed.md)).

## Options

1. **One node per command.** Not built. A command waits only for what it really conflicts with; the latency model gives
   the lowest means for it. Every command pays for an index entry per key, even when lookahead has already fixed the order.
2. **One node per instance.** At peak almost all concurrent batches conflict, so they execute in timestamp order and no
   key is read. By arithmetic on the round-trip matrix, virginia then learns frankfurt's commits after 157.5 ms, although
   its own take 115 ms. Its median would miss the model by 42 ms.
3. **One node per instance, and early execution.** Only the coordinator has clients waiting for an instance, so only it
   looks inside. It executes each command that shares no key with a possible predecessor. A hash table of sequence numbers
   answers that, and a collision merely delays a command.

Option 3 is on main. Single runs on a busy machine:

| Rate | Early execution | virginia p50 |
|---|---|---|
| 400,000/s | on | 125 ms |
| 2,000,000/s | filter saturated | 167 ms |

The filter took 659 of the executor's 3,701 profile samples at 2,000,000/s, and gained nothing there: its table was full.
Hence it is skipped at high rates: at first above 700 commands per batch, now above 1,200,000 commands/s.

## Finding components

Tarjan's algorithm has to be suspended or restarted whenever it meets an undecided instance, and restarting is quadratic
on a long cycle. Instead each component waits for one edge at a time. The waits form a forest, and an edge that would close
a cycle in it merges that cycle. There is no stack to save.

A wrong guess: that keeping only the latest edge per key and coordinator makes the search linear. With 100,000 instances on
one key that all cover each other, each search walked over all the later ones, and had not ended after 20 s. A shared
decided prefix per key (09f8c94) brought that to about 1 s.
