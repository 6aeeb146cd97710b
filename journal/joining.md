# Retries that join another attempt

## Problem

When a replica dies, most commands that its client sends again were already proposed, and execute everywhere. Each retry
still waited for its own instance: a quorum round trip from a more distant replica. That made the slowest request of a
crash 670 ms, against 446 ms in the other regions.

## The rule

If the deduplication table holds a command's ID and payload before its own instance executes, that execution can only give
`DUPLICATE` with the stored result. A join is this answer, given earlier.

| Question | Answer |
|---|---|
| Is the result durable and in real-time order? | It has executed here, or in a snapshot's source, under the same conditions on which its coordinator acknowledges it. That includes early execution |
| Another payload | [Joins too](conflict-waits-for-its-instance.md), as `REQUEST_ID_CONFLICT` |
| Expiry | Judged at the retry's own timestamp, so no answer depends on when the table drops an entry |
| Reads | The server gives each attempt a new ID, so they never join |
| A later Nop, refusal, timeout or snapshot installation | `JoinableListener` drops every report of a joined command |
| Admission | A joined command stays in flight, since it still costs a proposal. Otherwise repeated IDs would bypass the limit |

## Finding the retries

| Option | Verdict |
|---|---|
| Only commands that the client marks | Not built: HTTP and unary callers mark nothing |
| Only IDs above some age | Not built: depends on the client's clock, and in an overload every ID is old |
| A placeholder in the deduplication index | Not built: a Nop would have to delete from a linear-probing table on the hottest path |
| The executor watches every own proposal | Chosen. It needs no new input, thread or threshold |

Each own command is looked up once, and its hash enters a queue with a chained index. Each executed command probes that
queue. A match only causes a second lookup, so an error in the queue can delay an answer, but cannot change it. Joining stops
where early execution does, at 1,200,000 commands/s. Retries that wait for admission [join too](retry-waits-exceed-bound.md), but a refused one does not.

## Gain

`bin/simulate --latency NAME --seeds 12 --rate 300` at 6f06fdf, which has hedging, with joining disabled and enabled. p99 /
slowest of all regions, in ms:

| | Without | With |
|---|---|---|
| `kill` | 330 / 646 | 329 / 456 |
| `pause` | 330 / 649 | 329 / 452 |
| `stutter` | 400 / 594 | 371 / 513 |

On processes at 400,000 commands/s, still without hedging, the slowest request of a kill fell from 670 to 422 ms (one run each).

## Cost

Thread CPU time per command of the whole `Executor` on one thread, with 200 ms of instances pending. The versions took
turns in one JVM, on a busy machine. Median ns; each pair is one JVM.

| Simulated rate | Before, after |
|---|---|
| 400,000/s | 329, 394; 334, 399; 336, 417 |
| 3,000,000/s, first version | 296, 316; 320, 330; 299, 312; 303, 329 |
| 3,000,000/s, hashes copied only on request | 334, 316; 309, 310; 345, 346 |

At the reference rate that is a fifth of the executor, or 3% of a core. **The wrong guess** was that copying 8 bytes of hash
per command costs nothing. It took 5%.

## Checks

| Mutation | Failing seeds | Property |
|---|---|---|
| The lookup ignores the payload (also the planted bug `JOIN_BY_ID_ALONE`) | 21 of 27 | `ACKNOWLEDGMENT` |
| A command that executed early stays watched | 4 of 40 | `SINGLE_REPORT` |
| The own result is reported after a join | 23 of 23 | `SINGLE_REPORT` |

The simulator cannot see a *missed* join, so `ExecutorPropertyTest` requires every possible one. It found the one real bug:
no hash was recorded for an ID whose time slice had no index yet.

## A mute replica answers retries

The promise check reported `MINORITY_ACKNOWLEDGED` in 6 of 10 runs, all during `one-way-cuts`. A replica that cannot send still executes what
the majority commits, and joins a retry to it. Waiting for proof that a quorum hears it would cost the round trip that joining saves.
The check now accepts such an answer only if a majority replica's feed has that result with an earlier timestamp. All six histories have it.
