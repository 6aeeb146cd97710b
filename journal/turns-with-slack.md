# Longer turns where the quorum is near

## Problem

With [turns that skip the critical path](critical-path-turns.md), five replicas took 6.0 to 6.4 cores at 400,000 commands/s. The CPU profile was flat, but the replicas differed:
Virginia took a fifth more than Sao Paulo. Its quorum is 111 ms away, so its turns lasted only 2.8 ms, and each had a critical round trip with two more syncs.
Yet its p99 was 169 ms and Tokyo's 184 ms, where the other three regions had 215 ms. Both mostly wait for the announcements of distant replicas.

## Design

Heartbeats carry the round trip of the sender's quorum. Each replica takes the median, weighted by the command rates, and its own distance below that is its **slack** (`TurnPacing`).
A faulty minority cannot raise a median, and a region with most of the load has no slack.

1. The interval follows the median round trip, up to twice the own.
2. With a slack above four intervals, a coordinator names no critical acceptor.
3. With a slack above eight intervals, its turns are twice as long, as under a light load.

A turn of 8 ms also sent a heartbeat to every peer, since the announcement was due just before the proposal that replaces it. It no longer does.

## Each part by itself

Five replicas at 400,000/s on an idle 32-core AMD EPYC virtual machine. Switches changed each of three warm clusters every 7 s (the commit "Experiment: switches for the turns of
replicas with slack, and compiler options"). Cores are those of all five replicas without the compiler, whose share fell from phase to phase.

| Variant | Cores | Wake-ups a second: transport, log | Mean, ms | p99, ms |
|---|---|---|---|---|
| Before | 5.13, 6.00, 5.37 | 1,350, 2,730 | 184 to 185 | 213.8, 215.2, 214.4 |
| Parts 1 and 2 | 4.95, 4.92, 4.87 | 1,020, 2,130 | 186 to 187 | 213.8, 214.7, 214.4 |
| **All three** | 4.61, 4.77, 4.64 | 960, 1,850 | 189 to 190 | 214.1, 214.9, 213.8 |

One cluster on 12 cores of an Intel Xeon had 3.99 and 3.70 cores before, 3.83 with part 1, 3.59 with parts 1 and 2, and 3.39 and 3.18 with all three.
At 1,000/s, all parts and the omitted heartbeat together took a replica there from 0.20 to 0.14 cores, and its disk writes from 2.3 to 1.0 MB/s.

**Cost.** The mean rises by 5 ms, all of it in the two near regions: about 12 ms each. We chose the 13% of CPU time, since the p99 is the number that counts and stays the same.
In three simulated seeds each, the slowest answer went from 383 to 388 ms with a kill, and stayed at 390 ms with `stutter`.

## The onset of loss

When 1% loss began on clean links, all three runs had answers of 316 to 331 ms, and 0.4.0 had at most 239 ms. On a path without loss a repair covered 32 datagrams, so each was in
only 2.5 repairs, and three losses among them needed a retransmission. By estimate, that happens once among 20 links before the first report of the loss. A repair now covers 64.
That is not the whole cause: on the Xeon, two of three onsets with 64 still had answers after 316 and 319 ms. The figures on the EPYC are from before this change.

## What stands in the way

On 12 cores of the Xeon, the first 15 s took 3.8 cores in both of two clusters, with a p99 of 215.4 and 213.8 ms. 0.4.0 was not run there. The rest is for the EPYC.

The target is 0.84 cores per replica, and a replica takes 0.95 to 1.08 in the first 15 s. The estimated floor is 0.51 without the feed.

| Threads | Cores | What remains |
|---|---|---|
| Executor and helpers | 0.27 | 670 ns per command, mostly cache misses |
| Transport | 0.20 | 16,000 AES-GCM operations a second, of which the JDK's setup takes more than the cipher; 960 wake-ups |
| Front end | 0.15 | 1,080 wake-ups; gRPC and protobuf |
| Log | 0.11 | 620 syncs a second. Each sleeps three times, and costs 175 µs here and 90 µs on the Xeon |
| Feed | 0.09 | |
| [Compiler](compiler-share.md) | 0.08 | 0.02 to 0.04 after 45 s of load |
| Protocol | 0.06 | |
| The checker's history, collector | 0.04 | |

In the transport, front end, log and protocol, no function above the system calls has 2% of the process's profile. A millisecond more per turn saves about 5%, and adds a millisecond to a p99 that has none to spare.
By a sampling profiler, a command allocates about 360 bytes, or 290 without the feed. The JDK's AES-GCM alone takes about 60 of them, and the batch and the table entry keep another 65, so the target of 100 needs another cipher library and pooled batches.
