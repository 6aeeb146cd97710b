# Carts with many events in the front end and the checker

## Problem

`platform-bundles` needs 600,000 commands/s with about six events each, beside five replicas on 32 cores. At 185,000/s the generator took 5.3 cores, of which the model's serial replay
took 1.05, and a replica's API threads took 0.29. The budgets at the full rate are 8 and 0.45 cores, and 1.67 µs per command for the replay.

All figures are from a 2.1 GHz Xeon with other work on its other cores (load average 10 to 100), which changed the time of the same code by up to half.

## Changes

| Change | Before | After | Measured with |
|---|---|---|---|
| Events in a `long[]`; a Bloom filter in three registers before each search for a repetition | 316, 365, 304 ns | 183, 177, 179 ns | Loading and decoding a command; ordinary carts took 58, 74, 57 and then 66, 62, 63 ns |
| No loops for one event or item | 66, 62, 63 ns | 73, 57, 58 ns | The same for ordinary carts; close to the noise |
| `BatchReader` skips keys by the word | 47, 44, 45 ns | 33, 31, 32 ns | One load of a command; a replica loads each several times |
| The model: holds by deadline for all events, bare bit arrays, objects for limit groups | 5.15 µs | 2.37 µs | `ModelBenchmark`, one pair |
| Its maps by ID in pages, and no lookup per limit group for a new owner | 2.33 µs | 1.84 µs | One pair |
| It loads missing events on demand, and drops changed carts at their release | 1.61, 2.13 µs | 1.57, 2.10 µs | Within the noise |
| It caches events by the low bits of the ID, and takes a single seat without a search of its row | 1.41, 1.90, 1.85 µs | 1.29, 1.73, 1.81 µs | The last with a profiler |
| Items as JSON without reflection | 17% | 12% | The share of formatting in the API threads under HTTP, one run each; their total did not show it |

`CartRequestReader` and `ResponseWriter` read and write a stream's carts without protobuf's objects. The constructors of the commands still validate, and whatever the reader does not accept goes to the
generated parser, so every error has its one source. They, and the generator's hash of a reply without a conversion, were measured only together with the rest.

Cores in a profile of 7 s, with one replica and the generator on six cores. "Before" is 00971d7f. "After" is main with these changes and others outside these threads. The first three runs before
preceded those after, and only the fourth alternated, since the first attempt had a broken build. Every check was clean.

| Load | Threads | Before | After |
|---|---|---|---|
| `platform-bundles`, 100,000/s | The replica's API | 0.56, 0.62, 0.60, 0.64 | 0.53, 0.41, 0.42 |
| | The replay | 0.63, 0.68, 0.68, 0.72 | 0.33, 0.27, 0.31 |
| | The generator's collector | 0.24, 0.33, 0.26, 0.42 | 0.12, 0.11, 0.11 |
| | The whole generator | 1.70, 1.96, 1.87, 2.13 | 1.71, 1.26, 1.37 |
| `platform`, 240,000/s | The replica's API | 0.51, 0.59, 0.62, 0.56 | 0.48, 0.40, 0.43 |
| | The replay | 0.53, 0.64, 0.67, 0.55 | 0.38, 0.29, 0.33 |
| | The whole generator | 1.64, 1.96, 2.10, 1.72 | 1.94, 1.36, 1.60 |
| Numbered seats, 400,000/s | The replica's API | 0.18, 0.22, 0.18 | 0.28, 0.18, 0.16 |
| | The whole generator | 0.50, 0.66, 0.51 | 0.83, 0.57, 0.45 |

In the first runs after, the untouched protocol thread also took 1.3 to 2 times its usual time. An earlier pair on a quieter machine, with only these changes and 120,000 commands/s of `platform-bundles`,
gave 0.69 and 0.39 cores for the API, and 2.51 and 1.25 for the generator. One run at 300,000/s took 0.52 and 2.10, with 1.8 µs per command in the replay.

## What failed

- Prefetching the events, seats and carts of 32 commands (2e237082) took 1.93 and 1.61 µs instead of 1.79 and 1.52. It had [failed before](history-checker.md). The guess that cache misses dominate was wrong again.
- Compact object headers changed nothing. The parallel collector, which has no load barriers, saved 14% of the model's time in one run, but its pauses would count as latency.
- Decoding ordinary carts seemed to have become twice as slow. That benchmark was faulting in its heap, which the old code had done earlier by allocating more.

## What stands in the way

- The replay takes 1.3 to 2 µs per command when it runs without pause, with a flat profile, so at 600,000/s it can fall behind on a busy machine. Its backlog keeps the check complete. It was not run at that rate.
- The Java client's API takes and returns protobuf's objects. Building, writing and parsing them costs about 1.2 µs per command, and the library's own code is unchanged.
- At 30,000/s these carts take 40 µs of the API threads through HTTP, and 48 µs through unary gRPC, against 3.3 µs on a stream at 120,000/s. Unary calls spend most of that in Netty and gRPC.
  HTTP spends a fifth on parsing JSON into a tree and from there into messages.
