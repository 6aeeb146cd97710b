# The interfaces of the catalog

## Problem

Events and carts needed gRPC, HTTP, a Java client and a CLI. The stream's credits, and the client's retries and hedging, had been
written for the columns of one seat command. A second copy would have doubled the code that took longest to get right.

## Options for the stream

| Option | Why not, or its cost |
|---|---|
| Columns, as for seats | 19 operations with nested lists would need about 20 columns, each absent in most commands. Not built. |
| The log's own payloads | Cheapest, but every client would implement a private format, and the format could never change. Not built. |
| One message per command (chosen) | See below. |

The batch messages of both types share their field numbers, so one `StreamSession` and one client `Dispatcher` serve both.
A `StreamFormat` and a `CommandBuffer` hold what differs. The server parses one request at a time: 4 MiB of empty requests would otherwise become
two million objects, and one malformed request would end the stream for all.

Thread CPU time per command, in batches of 500 holds, purchases and releases; best of 8 rounds, ZGC, on cores with other work running:

| Step | Time | Allocation |
|---|---|---|
| Server: parse, validate, encode | 422 ns (numbered seats: 127 ns) | 885 B (166 B) |
| Server: decode the result, encode the response | 248 ns | 763 B |
| Client: convert and encode | 153 ns | 540 B |
| Client: parse and convert | 290 ns | 812 B |

A request takes 40 bytes with its ID, and a response 30. At 600,000 commands/s, each of five replicas spends about 0.08 cores on this.
Writing responses without protobuf's builders would save perhaps a quarter of that, for a second copy of the mapping. Not built.

## JSON

Protobuf's JSON mapping writes every 64-bit value as a string, and its errors name neither the path nor the value. The seats' API writes numbers,
which JavaScript rounds above 2^53. The catalog takes both, and writes a string only where a number would be rounded.

A stale read has its age in the body, which prevents sharing the body. So the JSON is shared up to the age, and the entity tag is weak.

Event loop CPU time per HTTP request, under the same conditions, with `wrk` for 3 s:

| Request | Response | Time |
|---|---|---|
| `/health/ready`, for comparison | 20 B | 41 us |
| An event with 3 sections; with 4,096 | 394 B; 425 kB | 50 us; 457 us |
| A map of 400 seats; of 150,000 | 578 B; 150 kB | 47 us; 171 us |
| A hold of numbered seats; of a cart | | 83 us; 105 to 114 us |
