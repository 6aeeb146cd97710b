# No shards

## Problem

The catalog must hold 500 million seats in 250,000 events, and take 600,000 commands/s with half of them on one event. The usual
answer to such figures is one log per group of events.

## Options

| | One log | A log per group of events |
|---|---|---|
| A cart in several events, or a limit over a tour | One round trip | A prepare and a commit in each log: two round trips, with the seats locked between them |
| The hot event's 300,000 commands/s | One executor | Also one executor, so shards can at most double the rate |
| Moving an event | Not needed | A fence, a copy with its request IDs, and redirects |
| State | About 10 GB per replica | Less per log, and the same per machine unless there are more machines |

Shards were reasoned about, not built. Season tickets and tours cross any division by event, and 5% of the carts span events,
which is more than the 1% that a p99 can ignore.

## Decision

One log. Reads and connections scale out through read replicas, and commands scale up.

This stops being true when one executor cannot keep up, or the state no longer fits a machine. The log itself has ordered
2,000,000 commands/s on numbered seats, so the catalog's cost per command sets the bound. That is [271,000 commands/s](catalog-state.md#speed-and-memory)
today, below the goal. Shards would not reach it either, since the hot event alone has 300,000/s. After fewer cache misses, the next step is to execute disjoint keys in parallel within the one log, which keeps the single round trip.
