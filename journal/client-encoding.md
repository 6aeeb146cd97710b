# Encoding commands in the client

## Problem

One client has to carry 800,000 commands/s on under one core, and the load generator shares its machine with the
replicas. The first version filled the generated `CommandBatch.Builder`. It created no object per command, but allocated
223 bytes per command. In a flight recording, 78% of the allocation was protobuf's `IntArrayList` and `LongArrayList`
growing, on both the client and the test server.

## Options

`ClientBenchmark 800000 1000 0`, old and new alternately, on a machine with other work running (load 5 to 11):

| Version | Client cores | Bytes per command | Round trip p50, us | p99, us |
|---|---|---|---|---|
| Generated builder (`2e21639`) | 0.35, 0.37, 0.38 | 223 | 515, 551, 563 | 1334, 2025, 2503 |
| Direct column encoding (`7534759`) | 0.32, 0.31, 0.31 | 152 | 531, 495, 501 | 1780, 1933, 2128 |

The second commit also removed an atomic increment per command; the two changes were not measured separately.

With the builder, one run each: a flush every 250 us instead of 1 ms cost 0.59 cores instead of 0.35, and gave a p50 of
253 us instead of 532. ZGC instead of G1 made no consistent difference to p99.

## Decision

Direct encoding stays: it saves 15% of the CPU time, and a command in flight is held in its wire form. Only a retry of
part of a batch parses it again.

The guess that it would lower p99 was wrong: the difference is below the noise. Batches of four commands already had a
round trip of 283 us at p50 and 980 us at p99, and a one-byte socket echo with one thread handover had 154 and 289 us.
The client's own share of the p99 has not been separated from the server's and the scheduler's.

Not tried: decoding `ResultBatch` into reusable arrays, which is the likely source of most of the remaining allocation.

## A slow server

In release 0.1.0, with 800,000 commands/s and a server in the same process that answered after 1 s, three runs took 0.29 to 0.31 cores. The round trip less that delay had
a p50 of 0.98 to 1.04 ms and a p99 of 2.3 to 2.8 ms. That is `ClientBenchmark` with the arguments `800000 1000 1000` and `-Xms2g -Xmx2g`, on a busy 32-core AMD EPYC machine.
