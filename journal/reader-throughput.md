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

## Forwarding

A voter pays mostly per message, so a reader sends at most one batch per millisecond, and reads of numbered seats share `GetSeats` calls.
