# What a client can make grow

[A later fix](one-client-blocks-others.md) changed the eviction order, and the bounds of seat maps, backups and the feed.

## Problem

Most limits applied to one stream or one port, and their product was far beyond the machine. With 1,024 descriptors, idle
connections without a token took them all. A gzip batch of 4 KB holds 200,000 invalid commands and causes about 20 MB of errors.

## Decision

The process has one connection limit (`ConnectionLimiter`) and two memory budgets (`MemoryBudget`), for open requests and for
unsent responses. They count below the services, so a new service is covered. Each closes unauthenticated connections first:
otherwise many small connections without a token would evict the largest real client.

| Option | Verdict |
|---|---|
| Refusing new connections at the limit | Idle ones lock everyone out. It remains only for when all are authenticated |
| A timeout for authentication | A few reconnects per second defeat it, and it closes health watches needlessly. Not built |
| Closing the oldest unauthenticated connection | Chosen. Accepting pauses until its descriptor is closed |
| Disabling gzip | Breaks clients that use it, and reflection and `/metrics` amplify too. Not built |
| Pausing within a batch | Keeps the decoded batch instead of its errors, so it still needs a budget. Not built |
| One budget | Healthy clients have many open calls but few unsent responses; a shared limit would allow gigabytes of the latter |

## Bounds

The values of the limit and the budgets are in [api.md](../docs/api.md#limits).

| What grows | Bound |
|---|---|
| Descriptors, TLS sessions, an incomplete frame or HTTP request | The connection limit. An HTTP request has 128 headers in 8 KiB, and a body of 16 KiB |
| Threads | Fixed pools, plus one for each of 16 feed and 4 history subscribers |
| Open streams: command streams, unary calls, reflection, health watches | 32,768 per connection; 2 KiB each in the request budget (measured: 2.2 to 2.4 KB) |
| [Incomplete messages](incomplete-input.md), and the request that a health watch keeps | Request budget |
| Input of a blocked stream | Its window of 8 MiB. Frames are copied to the heap, and count in the request budget |
| A decoded batch | 4 MiB uncompressed, one at a time per event loop |
| Commands without a result | The log's admission and its backlog of 256 MiB; request budget, 24 bytes on a stream and 512 on HTTP |
| Pipelined HTTP requests | 8,192 commands or 1,024 others per connection, plus one read; both budgets |
| Unsent responses of every service and route, and acknowledgments of pings | Response budget |
| Stream resets | 32,768 per connection in 30 s. gRPC has no limit by default |
| Seat map | 256 queued requests, 128 MiB/s, 64 MiB unsent on gRPC; the cache has one byte per seat |
| Feed | 16 subscribers, which pause at 1 MiB unsent. The retention has a fixed size, which also bounds their reordering buffers, and a slow subscriber's cursor expires |
| History | 4 subscribers with 256 MiB each, and a quarter of the heap in all; then events are dropped |
| Backup | One download, which pins one snapshot for as long as its client stays connected |
| Metrics, overview | One shared rendering at a time |
| Log lines | One per second for each budget and each of three gRPC loggers, and one per 10 s for the connection limit. Before, 5,000 malformed health checks wrote 32 MB |

## Measurements

One warmed-up replica with default options receives 250 such batches (1 MB) from a client that reads nothing. Growth of the
peak RSS in MiB, one run each, beside other jobs:

| Batches | Release 0.3.0 | With the budgets |
|---|---|---|
| On 250 streams of one connection | 826 | 362 |
| On 250 connections | 4,231 | 901 |

The stream's cost is unchanged. `FrontEndBenchmark 16 200 400` (400,000 commands/s), in the last three intervals of three alternating
runs at a load average of about 30: 0.22 to 0.29 cores before and 0.16 to 0.30 after, with 177 and 178 bytes allocated per command.

## Wrong guesses

- Counting and evicting seemed enough, but with 250 connections a cold replica's RSS still grew by 5,750 MiB, against 6,270. An
  event loop handles every readable connection before the tasks that release the evicted ones. Decoding now waits for them.
- A single stream does not show the fault (160 MiB), since reading stops after its first batch.
- 8,192 small frames on one blocked stream did not end release 0.3.0 either, since gRPC merges runs of 1,000. On 16 streams they did.
- Pending commands first counted as responses. A busy healthy stream would then be evicted ahead of many small non-readers.

## Not bounded

- CPU time: a client can keep the event loops busy, and its garbage fills the heap up to the soft limit.
- The kernel's socket buffers, except by `net.ipv4.tcp_mem`.
- A flood that replaces all unauthenticated connections within one TLS handshake keeps new clients out. Connected ones stay.
