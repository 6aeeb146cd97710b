# Threads and encoding in the front end

## Problem

One replica must take 800,000 commands/s on a stream with under one core, while five replicas and the load generator
share the machine. Unary gRPC and HTTP need the same validation, at whatever rate the libraries reach.

## Decision

gRPC and HTTP share one to four Netty event loops, and gRPC calls its handlers directly on them. A result makes one
thread hop, from the log to the connection's loop, where the write would have to go anyway. It is decoded there, so the
executor thread does no work per command for the API. Single requests of one loop turn share a submission.

The stream uses the generated protobuf classes. Their columns are primitive lists, so there is no object per command,
though growing the lists allocates. A custom marshaller with reused arrays was considered and not built, because the
first measurement was already at 0.3 of the budget. It is the next step if garbage collection pauses matter: the stream
allocates 200 MB/s at 800,000 commands/s.

## Measurements

`FrontEndBenchmark` (test sources) runs the front end over a log that executes nothing. One run each, on loopback, on
32 cores that builds were also using (load average 8). Cores and bytes are those of the event loops.

| Load | Commands/s | Cores | Bytes allocated per command |
|---|---|---|---|
| One stream, 800 commands per ms, log delay 200 ms | 800,000 | 0.29 to 0.33 | 250 |
| One stream, 4,000 commands per ms, log delay 200 ms | 4,000,000 | 0.80 to 0.83 | 243 |
| Unary gRPC, `h2load -c 8 -m 256`, no log delay | 352,000 | 3.8 | 5,870 |
| HTTP, `h2load --h1 -c 256`, no log delay | 219,000 | 3.9 | 4,900 |
| HTTP pipelined, `h2load --h1 -c 32 -m 64`, no log delay | 161,000 | 3.5 | 5,000 |

The `h2load` rows are closed loop, so they show capacity and nothing about latency.

Pipelining was expected to be faster than plain keep-alive, and was slower. A profile had socket writes first, and
Jackson's shared buffer pool (`ConcurrentLinkedDeque.pollFirst`) third among Java methods. The pool is now thread-local;
the table predates that change, and its gain is not measured.
