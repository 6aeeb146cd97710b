# Threads and encoding in the front end

## Problem

One replica must take 800,000 commands/s on a stream with under one core, while five replicas and the load generator
share the machine. Unary gRPC and HTTP need the same validation, at whatever rate the libraries reach.

## Decision

gRPC and HTTP share one to eight Netty event loops, and gRPC calls its handlers directly on them. A result makes one
thread hop, from the log to the connection's loop, where the write would have to go anyway. It is decoded there, so the
executor thread does no work per command for the API. Single requests of one loop turn share a submission.

The stream uses the generated protobuf classes. Their columns are primitive lists, so there is no object per command,
though growing the lists allocates. A custom marshaller with reused arrays was considered and not built, because the
first measurement was already at 0.3 of the budget. [Overload](overload.md) later justified one for results and refusals; admitted
commands still use the generated parser. The next table predates that.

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

## Against a real cluster

`bench --interface` on five replicas, on a 32-core machine shared only with the generator, one run each. Three gaps showed:

| Gap | Before | Change | After |
|---|---|---|---|
| 80,000 commands/s on 10,000 connections to one replica | Four loops at 0.9 of a core; slowest 7.1 s, 35,360 refused | Up to eight loops, and more in the generator | Slowest 0.7 s, none refused |
| The opening seconds of unary gRPC at 200,000/s | p99 over 1 s for 9 s | The replica's and the generator's warm-up take the unary and HTTP paths | p99 of 551, 439 and 242 ms in the first three seconds |
| HTTP on 10 connections | At most 50,000/s, calculated from 1,024 pipelined requests and 200 ms | 8,192 pipelined commands | 300,000/s with a p99 of 213 ms |

A command on a connection of its own takes 32 to 41 microseconds of an event loop on every interface, a quarter to a half of it in
the kernel. Its profile is flat and lies in Netty and gRPC, so there was nothing cheap to remove.
