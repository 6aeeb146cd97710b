# What is left of the CPU time

## Problem

After [longer turns](turns-with-slack.md), five replicas took 4.9 to 5.5 cores at 400,000 commands/s on an AMD EPYC, against a target of 4.2. A command allocated 340 bytes on each replica, or 280 without the feed, against 100.

## The profile

One replica with a distant quorum, on 12 cores of an Intel Xeon, for 16 s. The floor is the estimate of 0.51 cores without the feed.

| Threads | Share | Largest parts | Bytes allocated per command |
|---|---|---|---|
| Executor | 25% | Seats 8.6%, the request table 4.6%, decoding 3% | 52, of which the table keeps 31 |
| Transport | 20% | AES-GCM 3.7%, the emulation about 3%, system calls 2.8%, critical steps 2.5%, repairs 1.4% | 120: AES-GCM 44, the message 19, its batch 18 |
| Front end | 15% | System calls 2.9%, protobuf 1.5%; the rest is flat in gRPC and Netty | 52: protobuf 27 |
| Log | 10% | `pwrite` and `fdatasync` 4.6% | 3 |
| Feed | 10% | | 61 |
| Compiler | 6% | | |
| Protocol | 6% | Periodic checks 2.2% | 43: encoded messages 19 |
| Collector | 4% | | |
| The checker's history | 2.5% | | 9 |

The kernel has 14% in all. No function has 3%.

## Changes

Shares are of one replica's profile, before and after.

| Change | Gain by itself | Kept |
|---|---|---|
| Reading a batch's columns in place (`VarintColumn`) | 2.5% to 1.9% with the encoding; 29 bytes less in the front end | Yes |
| The live page samples runs of eight commands, and so scans fewer batches | 0.6% to 0.2% | Yes |
| No stream in the feed's check of each submission | 0.5% to 0.1% | Yes |
| The history copies results by words | 1.4% to 1.2% | Yes |
| Rounds without a fault or a hedge in the warm-up. A compiler log had shown that no round reached the code that defers messages | Compiler's cores in the first 15 s: 0.081, 0.079, 0.077 before; 0.083, 0.066, 0.079 after. No gain is shown on the EPYC. On the Xeon, 0.35 and 0.38 before, and 0.23 after, on a quieter host | Yes |
| AES-GCM by the system's OpenSSL 3.0 (the commit "Experiment: encrypt datagrams with the system's OpenSSL") | 42 bytes less, but 4.0% instead of 3.7%. In a loop, a full datagram took 0.9 to 1.1 µs instead of 0.7 to 0.8, and one of 100 bytes 0.6 to 0.8 instead of 1.2 to 1.3 | No |
| Forcing the inlining of `ByteReader` and `ByteWriter`, or the default inlining limits | None: the feed's threads, whose work is equal in all regions, took 0.062 to 0.068 cores with every option | No |
| `ZTenuringThreshold` of 1 or 2, `ZYoungCompactionLimit=50`, compact object headers | The collector took 0.043 to 0.057 cores, and 0.048 by default; one replica each | No |

All kept changes together, on 32 cores of the EPYC, alternating: 5.83, 5.69 and 5.39 cores before, and 5.22, 5.00 and 5.01 after. The host withheld more from the runs before, and the profile explains only 2%, so most of that difference is not ours.

The final code, alternating with 0.4.0 in another hour, took 4.73, 4.87 and 4.54 cores against 11.84, 11.78 and 12.07: 0.40 times, where the target is 0.38. That is 0.85 cores per replica without the feed, and 1.7 times the floor.
Three pauses of 4 s had slowest answers of 435, 410 and 411 ms, and four on the Xeon 402 to 409 ms. The one earlier answer after 566 ms did not recur, and was never traced.

## What stands in the way

**The machine matters more than the code that is left.** The same work took these cores:

| Machine | Cores of five replicas |
|---|---|
| 32 cores of the EPYC | 5.40, 5.20, 5.19 |
| The same clusters, with each replica confined to six cores by `taskset` | 4.83, 4.80, 4.47 |
| 12 cores of the Xeon, whose other cores were busy | 4.5 to 5.4 |
| The same, for 60 s from idle | 4.58, at a p99 of 215.9 ms |
| The same in a quieter minute, for 75 s, with one history instead of five | 3.33, at a p99 of 210.8 ms |

A replica is woken 4,800 times a second, and then runs for about 0.2 ms. The flat profile and the gain from `taskset` suggest that it mostly refills caches; the guests have no hardware counters to prove that.
`cluster` does not confine its replicas, since that would improve the benchmark and not the product. Fewer wake-ups need longer turns, at about 1 ms of p99 for each 5%.

**Allocation** is 320 bytes per command, or 260 without the feed. The table entry and the batch, which are kept, are 54. OpenSSL would save 42, and pooled messages 38, which leaves 180 in many small objects.
The collector takes only 4%, so we stopped.

**The highest rate.** At 1,200,000/s the Xeon took 7.6 cores, or 1.27 µs per command and replica, against an estimated floor of 0.7 with the fixed cost. Each further command takes 0.75 µs, so 4,000,000/s would need about 18 cores there,
beside the generator and the checker. The executor and its helpers have 38%, the transport 21%, the feed 12%, the front end and the collector 9% each. The first limit remains the shared disk: 46 bytes per command and replica are 920 MB/s, twice [what it sustains](throughput.md#the-disk).

One run of 12 s at 2,500,000/s on the EPYC refused nothing, on 20 cores for the replicas. Its p99 was 884 ms, and 236 to 287 ms in each second after the fifth. That is too short for the disk's throttling.

**With events and carts** at 150,000/s, a command allocates 1,470 bytes: 33% in the executor, and 28% in the front end's protobuf messages. The collector takes 10%, and the front end's work per command 6%.
With 500 million seats at 600,000/s, a major collection of 0.9 s ran every 4 s, since only about 1 GB is free below the soft limit. More heap would be the cure, at the cost of the memory target.
