# The speed of a reader

## The limit

A single read is one `recv` and one `send`, plus a share of `epoll_wait`. On loopback the sender also runs the receiver's TCP code.
A C loop that answers each `recv` with constant bytes served 158,000/s of 1.4 KB on one vCPU of a 2.1 GHz Xeon, and 166,000/s of 0.6 KB: **6.3 µs**,
97% of it in the kernel. Each reader also applies every change, which takes about a core at 600,000 commands/s. So 8 cores can serve at most
1,100,000 reads/s, and small readers waste cores.

## One reader at the peak

Five voters at 600,000 commands/s take most of a machine. So `bin/bench-one-reader` executes the workload once, and replays its backup and feed
to an unmodified reader. The reader has 8 vCPUs, and wrk 4, of a machine whose other 20 were busy. The feed has no delay, so a real age is about 250 ms higher.

| Build | Events | Transport | Reads/s | Bytes | Loop µs per read | p99 age, ms |
|---|---|---|---|---|---|---|
| Before, with `--max-staleness 100s` | 25,000 | HTTP | 443,958 | 1,410 | 14.0 | 5,867 |
| After, compressing from the second use, profiled | 25,000 | HTTP | 397,577 | 676 | 12.1 | 121 |
| The same | 25,000 | HTTPS | 232,877 | 690 | 20.6 | 190 |
| The same with BoringSSL, not profiled | 25,000 | HTTPS | 291,043 | 686 | 16.6 | 155 |
| After | 250,000 | HTTP | 518,013 | 830 | 9.2 | 107 |
| After, profiled | 250,000 | HTTPS | 295,384 | 851 | 16.5 | 151 |

**The old reader could not follow the peak under read load.** Three alternating runs with 25,000 events and HTTP show that the gain is the age and the bytes, not the rate.
The loops need a fifth less per read, but the lanes and the decoder take 0.5 cores more than one thread did, and 0.8 cores stayed idle.

| Build | Reads/s | Loop µs per read | Bytes | p99 age, ms |
|---|---|---|---|---|
| Before | 493,159; 465,420; 466,122 | 12.9; 13.5; 13.4 | 1,410 | 4,178; 2,575; 3,485, and rising |
| After | 464,117; 470,023; 490,814 | 10.9; 11.0; 10.5 | 777 | 105; 108; 110 |

At 250,000 events over HTTP, the 8 cores were: event loops 4.77, the follower 0.70, its lanes 0.43, its decoder 0.19, the feed's copy 0.19, the collector 0.18,
the compiler 0.12 and idle 1.3. The loops take 1.5 times the limit per read, and the whole reader serves 0.47 of its limit.
In the second row, the loops spent 55% in system calls, 13% compressing, 8% on the cache and on building maps, and 6% on the response.

The triples are alternating runs of a 2-core reader, with 2,500 events and 30,000 commands/s.

| Change | Why, and its own gain |
|---|---|
| A GET that repeats the connection's headers bypasses the decoder and the router | Loop µs per read: 11.4, 10.7 and 11.6 without it; 8.7, 7.8 and 7.4 with it. |
| A table without recency instead of Guava's cache | A hit wrote to a shared queue: 5.4% of the loops before, 2.6% after. The old build took 11.6, 11.3 and 11.1 µs, so there is no gain on two cores. |
| gzip, from a map's fifth use | It costs 0.8, 0.4 and 0.8 µs, and a response falls from 1,416 to 650 bytes. The shared part is compressed once, and each response appends its age as a stored block. |
| A sequence lock per event | A quarter of the reads cannot be cached, since an unpopular event changes more often than it is read. Each took the monitor, which the follower now holds for a window of 512 commands. Not measured alone. |
| A thread decodes and schedules the blocks | It takes 0.19 to 0.25 cores from the follower, which would otherwise need 0.9 to 1.1. |
| A reader changes voters for its age only if it mostly waited for blocks | On 2 or 3 cores the follower fell behind while the compiler ran, and then got only 0.35 to 0.5 cores, since it dropped its stream and backed off every 2 s. That cause was read from the code. |
| Refusals have no stack trace | The trace was 21% of the loops of a reader that refused everything. |
| The backup is written and indexed in one pass, into a prefaulted heap | It was synced, and read and hashed twice more. 3.3 GB now take 10 s to download on loopback, and 13 s to restore. The old time was not measured. |

Wrong guesses: at first the monitor was blamed for the starved follower, but the sequence lock alone left it at 0.5 cores. Reading without any lock,
as a quick experiment, tore check values, so that the reader reloaded again and again. That is why any exception of an optimistic read repeats it under the monitor.

### What stands in the way

- **TLS.** The JDK's engine adds 7 µs per read, so HTTPS misses the aim of 50,000 reads/s per core. BoringSSL saved at most 4 µs, including cheaper handshakes, which would not reach it either.
  It was not adopted: on the class path it also replaces the engine of every gRPC client, and no budget counts its native memory.
- **The kernel.** io_uring was not built. It saves entries into the kernel, and `do_syscall_64` and `fdget` were 3% of the loops; the rest is TCP.
- **Bytes.** A third of a compressed response is its headers. 200,000 reads/s take 170 MB/s with gzip, and 280 MB/s without.

No warm-up was built. On 8 cores, the first 17 s after the start, 12 of them at the peak, had the same rate as the next 10 s, with a p99 of 8 to 36 ms.
On 2 or 3 cores, the compiler's 25 s of CPU time make a reader fall behind at the peak.

## Ten readers on separate machines

Five voters and ten readers of 500 million seats had a virtual machine with 8 vCPUs each, and every reader a wrk on another with 4. With TLS and gzip,
at 400,000 commands/s; one run each. The checker compared 22,614 answers, and was clean.

| Requests | One reader alone, reads/s | The same among ten | All ten |
|---|---|---|---|
| Single, on 256 connections per reader | 50,700 | 50,700 | 593,000 |
| Single, on 20,000 connections in all | | | 744,000 |
| Pipelined by 8 | 269,000 | 268,000 | 2,728,000 |

So readers scale linearly. Single reads missed 2,000,000/s because these machines send every packet through a tunnel in user space; each reader had 3 idle cores.
The commands' median per-second p99 was 250 ms beside 2,700,000 reads/s, and 259 ms without readers. Two voters' hosts stole up to half of their time, so that cannot show 2%.

The p99 age was 355 to 543 ms on six readers, and 0.7 to 1.9 s on those whose voter was starved or far away. Five followed a distant voter because the nearest had been
sending another backup; their download ran at 17 to 30 MB/s, and took 183 s or more instead of 55 s. A reader now waits for a much nearer voter. That was not measured again.

**With everything at once, four readers never recovered.** At 600,000 commands/s offered, with saturating pipelined reads on 20,000 connections, six readers served 250,000 to 335,000/s
each, at a p99 age of 1.3 to 8 s. Four fell behind in the first seconds and stayed 17 to 41 s old. A refusal took the decoder and the router, so the loops grew from 2.0 to 4.4 cores, and
the follower and its lanes waited for a core 42% and 78% of the time. One spare core had sufficed only for a follower of one thread.
Now the loops have a lower priority at any core count, and a refusal takes the shortcut. That was not measured again.

## Faults

`bench --workload platform --events 500 --rate 30000 --readers 3 --read-rate 3000`, on 12 cores, paused one reader for 8 s, killed another, and wiped the first.
No command was refused, and their p99 was 221 ms. The check of 26,622 answers was clean, and the oldest answer stated 4,997 ms, just within the bound.

## What was slow at first

| Cause | Remedy |
|---|---|
| Every read took the catalog's lock to compare the event's change count, while the follower holds that lock most of the time. | A map is shared for 100 ms without looking. That adds 50 ms to the mean age, and a caller with a tighter bound still gets a new one. |
| The hot event changes between any two reads, so nearly every read built its map, and encoded it through protobuf's reflection. | The same 100 ms, and a direct encoder with a table for four letters at a time. The entity tag hashes the packed message, a quarter of the JSON. |
| The router allocated a map for each template of the same length. Two maps of headers, their validation and Netty's encoder followed. | Literal segments are compared first, and the response is written into one buffer. |
| The front end took half of the cores, and at most 8. | A reader has a loop per core, less one for the follower. With up to 4 cores the loops have a lower priority instead. |
| The follower had a cache miss per cart. | It prefetches windows of 48 changes, as the executor does. |

These were measured only together, and on a host whose cores were several times slower than normal, so only the ratios mean something. With the compiler
still busy, a pipelined read took 274 µs of the loop before, and 38 µs after. Once compiled it took 12 to 15 µs there, with a flat profile: the cache
lookup about 12%, Netty's decoder 10%, the response 10%, the kernel 25%.

## The first version, with a cluster

One run each, for 10 s after 27 s of reads, on a 32-vCPU AMD EPYC that also ran five voters, the bench and wrk. Every check was clean, and wrk had no error.
All rows use `bin/bench-readers`; those with 100,000 commands/s have `READER_OPTIONS=--no-feed`, the others `VOTER_CORES=27 EVENTS=10000`, and `READER_CORES=3 WRK_CORES=2`.

| Readers × cores | Commands/s offered | Reads/s | Loop µs per read | Follower's share | p99 age, ms | Commands' p99, ms | vCPU wait, s |
|---|---|---|---|---|---|---|---|
| 1 × 1 | 100,000 | 48,671 | 14.3 | 17% | 270 | 217 | 0.2 |
| 10 × 1 | 100,000 | 239,122 | 24.7 | 26% | 340 | 293 | 5 |
| 10 × 1, `DEPTH=16` | 100,000, 1.7% refused | 557,273 | 9.7 | 28% | 475 | 1,650 | 11 |
| none | 300,000 | | | | | 1,125 | 32 |
| 1 × 3 | 300,000, 16% refused | 56,760 | 29.0 | 21% | 414 | 1,393 | 128 |

Only the age meets its target. The aims were 50,000 reads/s per core beside 600,000 commands/s, 0.9 of linear growth, 2,000,000/s, and 2% on the commands' p99.

A read took 14 µs, and a command 1.7 to 2.8 µs of the follower. Ten readers gave 0.49 of linear.
They share nothing but the machine, and the same work took 1.5 to 1.7 times as long in both the loops and the followers. That suggests vCPUs that share physical
cores and one cache, which would also explain the voters' latency, but no run shows it. In the last row the host was short of cores, so the lock of the
catalog and the host cannot be told apart. The compiler still took 8%.

## Forwarding

A voter pays mostly per message, so a reader sends at most one batch per millisecond, and reads of numbered seats share `GetSeats` calls.

## 20,000 connections

The aim is 400,000 commands/s at a p99 of 230 ms, and **it is missed**. One run each of `bench --interface http --rate 400000`, without TLS, on one 32-vCPU AMD EPYC. Every check was clean.
The limit of 20,000 open files keeps one generator below 20,000 connections, so `bin/bench-connections` runs one per region.

| Path | Connections | Executed/s | p99, ms | Voters' cores | Generators' cores | vCPU wait, s |
|---|---|---|---|---|---|---|
| Five readers, generator with Netty's codec on NIO | 19,000 | 290,000 | 2,240 | 5.6 | 10.7 | |
| Five readers | 19,000 | 374,000 | 2,109 | 5.3 | 8.5 | 22 |
| Directly | 19,500 | 384,000 | 1,312 | 19.6 | 9.1 | 29 |
| Directly, five generators | 20,000 | 305,000 | 2,320 to 2,591 by region | 18.3 | 10.6 | 121 |

The machine is saturated: the direct run used 28.7 cores. The generator fell from 37 to 23 µs per command with its checker, by writing and parsing the bytes itself, on epoll.
The voters take 51 µs per command, of which about 14 remain behind readers, so a command on its own connection costs an event loop about 37 µs.

A profile on the Xeon, at 125,000/s, gave 27 µs: a third in system calls, 12% JSON, 5% the HTTP decoder, and the rest flat across Netty's handlers, buffers and futures.
A connection is used every 50 ms, so its objects are probably out of the cache each time. The limit is the kernel's 9 µs on each side, or 7 cores for both.
The [shortcut](#one-reader-at-the-peak) of reads would save about a quarter if commands had one. Flushing at once and bypassing the idle timer gained nothing: 1.7 against 1.6 cores at 40,000/s
(the commit "Flush the response of a connection with few requests at once").

Each voter would need about 4 cores on a machine of its own, and its generator 2. Separate virtual machines could not show that: with TLS they executed 191,000/s
at a p99 of 1.8 to 2.7 s, since each generator's tunnel was saturated at about 45,000 exchanges/s.
