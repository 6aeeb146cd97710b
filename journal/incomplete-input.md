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
| A `ServerStreamTracer` that counts fragments, and eviction of the largest connections | On main. The replica survives the test with at most 8 of those connections open |

A fragment is a slice that retains its whole receive buffer, so counting payload bytes would miss small fragments between
other traffic. Each counts as 64 KiB instead, which overestimates a large message fourfold. The limit is only a quarter of
the direct memory, because Netty can merge two reads into a larger buffer, and closed connections release theirs later.

A call costs one small object and one map lookup. A message that arrives within one read takes no lock. The effect on
throughput has not been measured.

## Not counted

- A call that stalls within the 5-byte prefix of a message: gRPC tells the tracer nothing, yet retains a receive buffer.
- An incomplete HTTP/2 frame or TLS record, or an HTTP request: at most one of each per connection.
- Input that a blocked stream has not requested: see [slow clients](slow-clients.md).
- The heap objects of an open call, which only the limits on calls and connections bound.
