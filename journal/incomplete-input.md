# Bounding incomplete requests

## Problem

gRPC keeps the fragments of a message in direct memory until the last one arrives, and a replica
[exits when that memory is exhausted](jvm-options.md#exhausted-direct-memory). In `IncompleteInputTest`, 160 connections
each send 2 MiB of a 3 MiB message to a replica with 256 MiB of direct memory. Without a bound, the replica exited.

## Options

| Option | Assessment |
|---|---|
| gRPC's settings | They bound a message and the calls per connection; the product is 128 GiB per connection. Flow control does not help, since gRPC returns the window for the bytes of an incomplete message. Not built |
| A timeout per message | Bounds the duration, not the memory. Not built |
| An allocator per connection | Exact, but it wraps every buffer on the per-command path. Not built |
| A `ServerStreamTracer` that counts fragments, and eviction of the largest connections | The replica survives the test with at most 8 of those connections open, but not [four others](#what-a-tracer-does-not-see) |
| The tracer, and a listener that counts each DATA frame as a receive buffer | Released in 0.4.0. It [disconnected valid clients](#an-estimate-that-disconnected-valid-clients) |
| The same listener copies each frame to the heap | On main |
| Counting each call without a complete message as one buffer | Would evict idle streams, and miss a prefix after the first message. Not built |

In 0.4.0 a fragment was a slice that retained its whole receive buffer, so counting payload bytes would miss small fragments between
other traffic. Each counts as 64 KiB instead, which overestimates a large message fourfold. The limit is only a quarter of
the direct memory, because Netty can merge two reads into a larger buffer, and closed connections release theirs later.

## What a tracer does not see

With the tracer alone, each of these ended the replica of `IncompleteInputTest` within about 3 s, from one connection:

| Input | Cause | Now |
|---|---|---|
| One byte of a prefix per call | gRPC reports only the bytes of a body | Each frame counts |
| A complete request of two bytes per call, without a half-close | We assumed that gRPC parses it at once. It keeps the slices until the half-close | Its frames count until then |
| Empty DATA frames | gRPC queues their slices | They are dropped, unless they end the stream |
| 2 MiB per call to an unknown method, from a client that does not read | The call stays open until its status is written, and never requests its input | Each frame counts |

Two more cases went uncounted. A compressed request counted with its wire size, although the health service's `Watch` keeps
the uncompressed one. And an increase was checked only after a read, although an unblocked stream decodes without one.

## Cost

A call costs two small objects and a stream property, and a frame one lookup of its stream.
`FrontEndBenchmark` with unary calls from `h2load -c 8 -m 256`, on four saturated event loops, beside other
jobs (load average over 20); the difference is within the noise:

| Version | Commands/s in three runs | Bytes allocated per command |
|---|---|---|
| Tracer alone | 193,000, 174,000, 198,000 | 8,490 to 8,570 |
| With the frame listener | 187,000, 196,000, 180,000 | 8,510 to 8,560 |

## An estimate that disconnected valid clients

gRPC for Node.js sends a call's END_STREAM in a later frame than its message. In a burst, each message of 49 bytes thus
counted as 64 KiB, and 1,024 calls reached the limit of a small heap: the whole connection was closed. The wrong guess was
that only a faulty client delays a half-close.

Each frame is now copied to the heap, so the count is the real size, and the three rules that guessed at gRPC's slices are
gone. The copy is about 36 bytes per streamed command; its time was not measured. Copying only the frames that gRPC retains
would need a buffer that can swap its memory, or a second parser of the prefixes. Neither was built.

Exact counts were not enough: 32,768 open calls, which the server's own setting permits, take the whole 64 MiB. So a
connection above its share of the budget has its unary calls refused before gRPC creates them. The share is per connection,
because one stalled client would otherwise get everybody's calls refused.

## Not counted

- An incomplete HTTP/2 frame or TLS record, or an HTTP request: at most one of each per connection.

The input of blocked streams and the heap objects of open calls were added later: see [client limits](client-limits.md).
