# The speed of a reader

## The roofline

A single read is one `recv` and one `send` of about 1.4 KB, plus a share of `epoll_wait`. On loopback the sender also runs the receiver's
TCP code. The estimate is 4 to 5 µs in the kernel, so at most about 220,000 reads/s per core, and as much again for the load generator.
Each reader also applies every change, at the executor's 1.2 to 1.6 µs: 0.6 to 0.8 cores at 600,000 commands/s, of which about 85% are changes.
So small readers waste cores, and 2,000,000 single reads/s from ten readers need about 35 cores with the generator, before any voter.

## What was slow

| Cause | Remedy |
|---|---|
| Every read took the catalog's lock to compare the event's change count, while the follower holds that lock most of the time. | A map is shared for 100 ms without looking. That adds 50 ms to the mean age, and a caller with a tighter bound still gets a new one. |
| The hot event changes between any two reads, so nearly every read built its map, and encoded it through protobuf's reflection. | The same 100 ms, and a direct encoder with a table for four letters at a time. The entity tag hashes the packed message, a quarter of the JSON. |
| The router allocated a map for each template of the same length. Two maps of headers, their validation and Netty's encoder followed. | Literal segments are compared first, and the response is written into one buffer. |
| The front end took half of the cores, and at most 8. | A reader has a loop per core, less one for the follower. With up to 4 cores the loops have a lower priority instead. |
| The follower had a cache miss per cart. | It prefetches windows of 48 changes, as the executor does. |

These were measured only together, and on a host whose cores were several times slower than normal, so only the ratios mean something. With the compiler
still busy, a pipelined read took 274 µs of the loop before, and 38 µs after. Once compiled it took 12 to 15 µs there, with a flat profile: the cache
lookup about 12%, Netty's decoder 10%, the response 10%, the kernel 25%.

Not built: a cache of whole responses by request bytes, in front of Netty's decoder. Each response has its own age, so it would last a millisecond,
in which a loop sees each of 105 hot sections about once. A reader also has no warm-up of its own, so it is slow for its first seconds under load.

## With a cluster

One run each, for 10 s after 27 s of reads, on a 32-vCPU AMD EPYC that also ran five voters, the bench and wrk. Every check was clean, and wrk had no error.
All rows use `bin/bench-readers`; those with 100,000 commands/s have `READER_OPTIONS=--no-feed`, the others `VOTER_CORES=27 EVENTS=10000`, and `READER_CORES=3 WRK_CORES=2`.

| Readers × cores | Commands/s offered | Reads/s | Loop µs per read | Follower's share | p99 age, ms | Commands' p99, ms | vCPU wait, s |
|---|---|---|---|---|---|---|---|
| 1 × 1 | 100,000 | 48,671 | 14.3 | 17% | 270 | 217 | 0.2 |
| 10 × 1 | 100,000 | 239,122 | 24.7 | 26% | 340 | 293 | 5 |
| 10 × 1, `DEPTH=16` | 100,000, 1.7% refused | 557,273 | 9.7 | 28% | 475 | 1,650 | 11 |
| none | 300,000 | | | | | 1,125 | 32 |
| 1 × 3 | 300,000, 16% refused | 56,760 | 29.0 | 21% | 414 | 1,393 | 128 |

Only the age meets its target. The aims were 50,000 reads/s per core beside 600,000 commands/s, 0.9 of linear growth, 2,000,000/s, and 2% on the commands' p99.

The estimate above was wrong for this machine: a read took 14 µs, not 5 plus Java's share, and a command 1.7 to 2.8 µs of the follower. Ten readers gave 0.49 of linear.
They share nothing but the machine, and the same work took 1.5 to 1.7 times as long in both the loops and the followers. That suggests vCPUs that share physical
cores and one cache, which would also explain the voters' latency, but no run shows it. In the last row the host was short of cores, so the lock of the
catalog and the host cannot be told apart. The compiler still took 8%.

**Only separate machines can answer** whether readers scale linearly, and what they cost the voters. Before that, profile a reader with three loops on idle cores.

## Forwarding

A voter pays mostly per message, so a reader sends at most one batch per millisecond, and reads of numbered seats share `GetSeats` calls.

`bench --readers 5 --connections 19000 --interface http --rate 400000` on that machine executed 290,000/s with a p99 of 2,240 ms, and the rest was refused; the aim is
230 ms. The generator took 10.7 cores and the voters 5.6; the readers' use was not recorded. The limit of 20,000 open files kept the generator below 20,000 connections.
