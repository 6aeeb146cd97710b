# Commands on many HTTP connections

## Problem

One 32-core machine with five voters and the generator executed [384,000 of 400,000 commands/s](reader-throughput.md#20000-connections) on 19,500 connections. A command took an event loop 37 µs.

A profile of one voter on an Intel Xeon, at 20,000 commands/s on 1,000 connections, as a share of its event loops:

| Part | Share | Limit |
|---|---|---|
| The kernel: `sendto`, which on loopback also delivers the packet, `recvfrom` and `epoll` | 30% | Stays |
| Netty's event loop, pipeline, buffers and futures | About 40%, flat | Only without Netty |
| Parsing the JSON into a tree | 10% | 2% |
| Netty's HTTP decoder, and copying the body | 9% | 2% |
| Formatting the response | 6% | 2% |
| Routing and submitting | 7% | |

## Changes

- **Known headers.** A POST whose headers match those of an earlier one on its connection bypasses the decoder and the header checks (`KnownPost`). It shares `HeaderPattern` with the shortcut of reads.
  The router still gets every request, so carts gain too, and the epoch and the scopes are checked each time. A pattern is never shared between connections, since comparing it would leak another client's token through timing.
- **A scanner** reads the usual JSON of a command on numbered seats (`CommandScanner`). Jackson gets everything else, and a seeded test compares the two.

Three replicas of one member each ran at the same time on four cores, at 6,000 commands/s on 2,000 connections. Cells are the event loop's µs per command in three intervals of 10 s, with its wake-ups.

| Version | µs | Gain by itself |
|---|---|---|
| Before | 43.8, 45.4, 45.2 | |
| Known headers | 41.7, 42.8, 42.3 | 6% |
| **And the scanner** | 37.7, 39.4, 39.2 | 8% |

Two replicas at 8,000/s gave 38.1, 39.1 and 38.2 before, and 32.9, 34.3 and 33.7 with both.

On 32 cores of an AMD EPYC, two runs of 12 s at 400,000/s on 19,500 connections then refused nothing; the earlier version was not run beside them. The p99 was 1,246 and 837 ms, and in the best second 733 and 359 ms.
The voters took 18.7 and 17.7 cores, and the generator 9.8 and 10.0. A command took the event loops 26 and 30 µs, and the collectors 8 and 3.

## What stands in the way

The target of 400,000/s with a p99 of 230 ms needs idle cores, and so about a third less time per command in the voters and the generator together. The kernel and Netty are 70% of a loop, and no function there has over 4%:
a connection is used every 50 ms, so its objects are probably out of the cache each time. The next step would be a server on raw sockets, with its own TLS, backpressure and memory accounting. We did not build that for one benchmark.

A trap: Netty's decoder asks for more input whenever it has emitted no message, also while reading is off. A known POST is therefore taken only while reading is on.
