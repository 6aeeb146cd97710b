# Why the peak fails on some machines

## Problem

Release 0.5.0 refused up to 7% of `platform`, with a p99 of 1.3 s. On an idle Xeon with 32 vCPUs, the code before this entry ran it without a refusal, with a p99 of 216 ms. On AMD EPYC (Zen 3) machines of the same size it still failed:
2.3% refused and a p99 of 1,155 ms, while six vCPUs were idle and the lanes' threads waited 0.32 cores for one.

## The executor's hand-offs

My guess was the time that a parked helper needs to start. The commit "Experiment: time the executor's hand-offs, with and without spinning" switches variants every second in all five replicas. One run of 40 s at 500,000 commands/s, in elapsed ns per command:

| Variant | All | First lane | Other lanes, on the executor | Waiting for lanes | Waking helpers | The applier's steps | Listeners | CPU time of the process |
|---|---|---|---|---|---|---|---|---|
| **Unchanged** | 1,403 | 710 | 145 | 124 | 79 | 112 | 65 | 6,157 |
| No helper for lanes | 1,705 | 683 | 689 | 0 | 43 | 79 | 65 | 5,774 |
| One helper that spins for 2 ms | 1,369 | 714 | 103 | 100 | 45 | 99 | 67 | 6,599 |
| Two of them | 1,417 | 781 | 24 | 87 | 64 | 119 | 76 | 7,799 |
| One, and the executor never parks | 1,355 | 719 | 100 | 96 | 53 | 97 | 68 | 7,071 |
| Only the executor spins | 1,487 | 736 | 127 | 109 | 92 | 96 | 66 | 7,139 |
| One, and a helper of the applier spins too | 1,556 | 766 | 135 | 134 | 78 | 77 | 74 | 8,120 |
| One, and no helper for the applier | 1,563 | 727 | 101 | 104 | 30 | 296 | 79 | 6,548 |

The first column includes captures, which fell unevenly: 33 ns in the first two rows, and 56 to 133 in the others. Without them, the best variant gains 8%, for 15% more CPU time. **The guess was mostly wrong:** a spinning thread slows its sibling about as much as it saves. Nothing of this is on main.

The listeners' share was mostly the metrics, which decoded each own result into objects. They now skip through its bytes; that was not measured alone.

## The collector

A profile of the transport, protocol and API threads had 7% in the entry barrier of compiled methods. ZGC arms it in each cycle, and a replica ran two to three cycles a second, which freed 100 to 150 MB each.
The margin above the live data was 640 MiB, of which survivors and ZGC's own reserve took most. So commands that are kept for some seconds reached the old generation at 150 MB/s, and a major cycle followed every 2 s.

One run each at 600,000 commands/s for 35 s, on one machine whose memory had been touched before:

| Soft limit | Cycles per replica, with the start | Replicas' cores | p99, and the worst second's, ms | RSS, MiB |
|---|---|---|---|---|
| Half of the live data above it | 99 to 122 | 16.8 | 240, 270 | 4,223 |
| Fixed at 5,500 MiB | 14 or 15 | 15.2 | 224, 238 | 5,989 |

The margin now follows 4 s of allocation instead of 3, rises to 1.5 GiB once the live data exceed those of the reference load, and no longer falls below what the heap has committed. A peak then has about one cycle a second.
The fixed limit would gain more, but every replica would keep 6 GB, and the growth itself costs time:

## Fresh memory, and steal

These hosts back a page at its first use, at 0.3 GB/s on one thread and 2.3 GB/s on 24. In the first run on a fresh machine, the heaps' growth took 0.16 cores per replica, and the system time was 3.8 to 4.0 cores instead of 2.2.
All three such runs refused commands, and the two above did not. But one run on touched memory overloaded too, at a steal of 0.9 cores, and one of the three had 1.8.

## What stands in the way

The first lane takes half of the executor's time: 1.15 µs for each of its commands, of which a third to 45% is prefetching. Each command touches about five random pages, which I presume the host maps with 4 KiB each.

| Option, not built | Estimate | Why not |
|---|---|---|
| Two threads take turns on the first lane, and each prefetches while the other executes | 15% | Lockstep again, and the hot event's lines move at each turn |
| Carts and owners in phases before and after the lanes | 25% | Three barriers per window instead of one |
| An owner's bucket and limit counts in one page | 4% | A new layout of both tables |

## Against release 0.5.0

Each release ran with its own `bench`, alternately, with fsync and TLS between the peers. The new generator takes less CPU time, which is part of the gain. Every check was clean.
The new code is "Record each second's p99 with retries on five replicas". Cells have the p99 in ms, and any refused share.

| Machine and load | 0.5.0 | New | Aim |
|---|---|---|---|
| EPYC with touched memory: `platform` for 60 s | 1,338, 15.6%; 514; 1,190, 1.5% | **296; 376; 352** | 406; the scenario's own 220 is missed |
| Its replicas' cores; steal | 17.5, 18.5, 19.7; 4.3, 0, 0.1 | 15.7, 17.2, 16.8; 0.1, 0, 0 | |
| `platform-kill-one` | 1,461, 2.5%; 1,560, 17.8%; 1,422, 2.6% | 1,467, 6.1%; 1,335, 6.4%; 1,529, 4.9% | 406: **missed, with no gain** |
| Its slowest answer | 2,455; 2,263; 2,323 | 2,123; 1,953; 2,621 | 500 |
| `platform-retries`, first attempts | Not run | 1,120, 0.4%; 468; 326 | 5% above `platform`: **missed in two of three** |
| Numbered seats, 400,000/s for 15 s | 215.7; 213.9; 214.5 | 217.0; 217.1; 214.9 | 215: **missed in two of three** |
| Their replicas' cores | 5.2; 4.8; 5.0 | 5.8; 6.1; 5.0 | 5 |
| Xeon: `platform-kill-one` | 1,038; 398; 1,780, 46% | 560; 402; 793 | 406: **missed in two of three** |
| Its steal | 0, 0, 10.3 | 2.1, 0.2, 0.5 | |
| Xeon: numbered seats | 228.6; 308.0; 230.1 | 212.9; 218.8; 224.4 | 215 |
| Their replicas' cores; steal | 5.8, 6.1, 6.3; 3.8, 12.8, 5.5 | 5.4, 5.8, 5.5; 0.1, 2.1, 1.3 | 5 |

The steal makes the last two rows useless as a comparison, so a cost of up to 1 core on numbered seats is not ruled out. On the EPYC, `platform` itself varies by a quarter between runs, so those runs cannot resolve 5% for the retries. In the kill scenario, the seconds before the restart have a p99 of about 340 ms on the Xeon, where [the limit is 327](slow-executors.md#the-latency-without-virginia).
The restarted process then compiles and catches up on the survivors' cores. Their executors have too little headroom for that, and on the EPYC the slowest commands wait 700 to 900 ms in admission while five or six vCPUs are idle. Why admission stays that low is not traced.
