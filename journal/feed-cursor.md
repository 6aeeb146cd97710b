# A feed cursor that works on any replica

## Problem

The change feed must resume on another replica with no gap and no duplicate, and keep the order on each seat. Replicas
execute unrelated instances in different orders, a coordinator executes part of its instance early, and an instance can
execute after a conflicting one with a later timestamp.

## Options

Only the last was built. The sizes of the third are estimates.

| Cursor | Verdict |
|---|---|
| A position in the replica's execution order | Means nothing to another replica. |
| A timestamp, with commands sorted by timestamp | Breaks the order on a seat. With this substituted for the rank, two tests in `FeedReaderTest` fail. |
| The watermark and the set of delivered commands above it, as in a snapshot | Exact, and needs no sorting. But early execution keeps about 100 instances partly delivered, so over 1 KB per cursor, and far more during a recovery. A seat map could not name a cursor either. |
| A rank: the maximum of the timestamp and the ranks of the earlier commands on the same seats | Chosen. 23 characters. The feed waits for the watermark, and each subscriber's thread keeps a table of recent seats. |

A rank above a cursor can only come from a timestamp above it. So a subscriber computes ranks from the raw log, starting
at the first such timestamp, and the executor thread only stores one reference per instance. Without subscribers,
nothing is decoded. A rank can have more commands than a message holds; such batches carry no cursor, and the client
holds them back until one does.

A restored snapshot reflects some commands above its watermark. A bound taken from the wall clock, as the checker's
history uses, would expire every cursor whenever the whole cluster restarts. The executor now reports the exact bound.

## Wrong guesses

- **"The watermark advances as commands execute."** It was reported once per turn of the executor. In the first run at
  400,000 commands/s, on a machine with a load average of 99, replicas fell over 10 s behind while the JIT compiler
  warmed up, and a subscriber lost its cursor although it was reading. The likely cause is that a backlog executed in
  one turn, with no watermark in between. The executor now reports it every 64 instances; no later run lost a cursor.
- **"The retention bounds a subscriber's memory."** It does, but each of 16 subscribers copies the commands above the
  watermark. They now share one limit.

## Check on real processes

At 20,000 commands/s, `seatlog watch` lost its first replica to SIGKILL and its second to a 5 s SIGSTOP. It printed
500,213 commands with distinct request IDs; the load generator counted 500,213 executed, after 11,801 retries. A second
`watch` from the same cursor, on a third replica, had the same order and statuses on every seat.

At 400,000 commands/s, subscribers on all five replicas each received 18,355,123 commands, at 42 bytes per command.

In 15 s of that load, `watch --json` printed 3.2 million lines with the client commands' JVM options, which turn the
optimizing compiler off, and 5.6 million with it on. The launcher now turns it on for `watch`.
