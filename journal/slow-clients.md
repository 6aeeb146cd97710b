# Bounding the memory of slow clients

## Problem

A client that sends but never reads makes responses accumulate. To stop reading from it bounds one stream, but that
stream still fills its flow control window. The window must be large, since 800,000 commands/s are about 28 MB/s, and
8 MiB for each of 10,000 connections would be 80 GB.

## Options

- **A small window** throttles a healthy client. Not built.
- **Closing the call** frees nothing: gRPC queues the trailers behind the unsent results. Closing the channel through
  the pipeline starts a graceful HTTP/2 shutdown, which also waits for them. Not built.
- **Limiting the number of slow readers** (chosen). Readers that have been blocked for over a second are counted per
  port, and those beyond 32 lose their socket, longest-blocked first. Blocked streams then hold 256 MiB of windows in
  the steady state. During the second of grace, the [memory budgets](client-limits.md) bound what further streams can buffer.

## Measurements

Heap after a full collection, with `FrontEndBenchmark` and active, well-behaved clients:

| Connections | Heap | Direct buffers |
|---|---|---|
| 10,000 HTTP | 35 MiB | 5 MiB |
| About 7,400 gRPC, sampled during a run of 10,000 | 97 MiB | 8 MiB |

All requests of both runs succeeded. One `h2load --h1 -c 10000 -D 5` run did not exit until the server did, with 545
requests unfinished; the cause is unknown. With a request count instead of a duration, all 200,000 requests finished.

`bench --scenario non-reading-client` tests a real replica under the reference load. In one 60 s run (a0220f0) the replica closed 164
connections and its RSS peaked at 2,917 MiB. Every other command executed, with a p99 of 211 ms and a maximum of 237 ms.

## What failed

The first HTTP handler resumed writing directly in `channelWritabilityChanged`. Netty can fire that event in the middle
of a write, and its response encoder is not re-entrant: the test with a client that does not read ended in a double
release and a closed connection. The handler now resumes in a separate task.
