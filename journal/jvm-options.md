# JVM options for replicas and client commands

## The heap limit

A replica should stay under 3 GiB of RSS with about 1.3 GB of live data, and the same launcher must also serve runs with
12 GB of live data. So the maximum heap has to be large, and something else has to keep the usual heap small.

The test program keeps a fixed amount live in 64 KiB arrays, and for 15 s allocates 0.5 GB/s of short-lived arrays and
replaces 64 MB/s of the live ones. JDK 25, ZGC, 32 GiB maximum heap, 32 cores; two runs each, with the three options side
by side on a machine that was also compiling. CPU is that of the whole process over the 15 s.

| Live data | Soft limit | Peak RSS, GiB | CPU, s | Major collections |
|---|---|---|---|---|
| 1,200 MiB | none | 6.5, 6.5 | 16.0, 8.5 | 2, 2 |
| 1,200 MiB | fixed at 2 GiB | 2.0, 2.0 | 5.1, 2.7 | 9, 9 |
| 1,200 MiB | 1.5 times live, at least 2 GiB | 2.0, 2.0 | 5.1, 2.6 | 9, 9 |
| 12,000 MiB | none | 20.6, 17.1 | 21.6, 16.6 | 3, 3 |
| 12,000 MiB | fixed at 2 GiB | 13.1, 12.9 | 27.5, 24.8 | 182, 190 |
| 12,000 MiB | 1.5 times live, at least 2 GiB | 17.9, 17.8 | 20.9, 16.2 | 15, 15 |

The first plan was the fixed `-XX:SoftMaxHeapSize=2g`. Once the live data exceed it, ZGC collects continuously. The flag
can be changed at run time, so `SoftHeapLimit` sets it every second from the old generation's size after the last
collection. It behaves like the fixed limit on a small heap, and on a large one trades 5 GiB for a quarter to a third
of the CPU time.

A wrong guess: that no limit would be the cheapest in CPU. With little live data it was the most expensive by three
times, presumably in first touches of fresh pages.

The margin was later cut from half the live data to a fifth, and at least 640 MiB. At 400,000/s that is the same 2 GiB.
At higher rates it slows the heap's growth, which matters more than the collector's CPU time; see
[throughput.md](throughput.md).

### The limit followed garbage

A soak run reached an RSS of 4,072 MiB: one replica grew by 40 MB/s for 35 s after a pause. The old generation's "usage after the last
collection" is also updated by minor cycles, so it includes promoted garbage, and the limit rose with it. That stayed hidden while ZGC
ran major cycles often. A pause during a major cycle makes ZGC take them for slow, and put them off.

The limit is now read only after a major cycle. One run each, with the reference load and a 12 s pause that starts 0.25 s into a major cycle:

| Limit follows | Peak RSS, MiB | At 2,000,000/s: cores of the replicas | p99, ms |
|---|---|---|---|
| Every cycle | 3,297 | 15.8 | 233 |
| **Major cycles** | 2,722 | 15.5, 16.1 | 231, 268 |

## Other collectors

One 30 s run each at 2,500,000/s beside builds, all overloaded, so they rank nothing. Generational Shenandoah and G1 had
huge pages and a 12 GiB limit. Their replicas used 14.8 and 14.3 cores and 10.1 and 9.0 GiB, and ZGC's 12.0 cores and
4.1 GiB. Neither looked worth a quiet run.

## Growing the heap

On [separate machines](separate-machines.md), 1,000,000 commands/s stalled for up to 2 s at a time once the heap had outgrown the
2 GiB of the warm-up. The heap grew by at most 80 MiB in a second with a stall. But ZGC commits with `fallocate` on the allocating
thread, the calls are serial, and a thread inside one also delays every safepoint, by up to 107 ms while the warm-up grew the heap.

ZGC's heap is a memory file that it commits from offset 0 upwards, so another mapping of the file can allocate the pages first.
A C program measured that for 1 GiB, once on each of six machines:

| Preparation | Its time, s | `fallocate`, s | First writes, s | Dependent random load, ns |
|---|---|---|---|---|
| None | 0 | 4.1-5.4 | 0.41-0.49 | 360-535 |
| `MADV_POPULATE_READ` | 4.5-6.4 | 0.04-0.06 | 0.37-0.50 | 390-550 |
| **One page per 2 MiB, then `MADV_COLLAPSE`** | 3.3-5.0 | 0.00 | 0.01 | 204-439 |

Four copies at once took as long as one, so the host backs memory in parallel. `HeapPrefaulter` therefore populates the file to a
sixteenth beyond the soft limit, on one thread, and on up to four while it leads by less than 128 MiB. The mapping is read-only.
`-Xms` fell from 512 to 128 MiB, since the JVM commits that part serially.

At 1,000,000 commands/s for 75 s with 1% loss and default options, in alternation:

| Build | Steal | p99, ms | Maximum, ms | Refused | Suspicions |
|---|---|---|---|---|---|
| 0.2.0 | 0.8, 0.6, 0.7 | 1,831, 1,456, 1,667 | 4,415, 3,580, 3,973 | 5.6%, 3.1%, 2.3% | 158, 122, 131 |
| Prefaulting (c3a0920) | 0.9, 0.8, 0.6 | 324, 292, 266 | 921, 437, 421 | 0, 0, 0 | 8, 6, 6 |

One earlier run of each had a p99 of 1,530 and 358 ms, with 4.0% and 0.02% refused. In the second, the load began before the
replicas' warm-up had ended, because the generator now starts sooner. The later runs wait with `status --wait`.

These machines cannot carry 3,000,000/s, so a program imitated its heap for 90 s: three threads with a deadline every millisecond,
720 MB/s of garbage, and live data that grow by 99 MB/s to 5.9 GB. It ran once per build on each of the six machines, in both orders.

| Build | Lateness: p99, ms | Maximum, ms | CPU, s | Heap, GiB |
|---|---|---|---|---|
| 0.2.0 | 558-905 | 874-1,832 | 73-95 | 6.5 |
| Prefaulting | under 1 | 5-7 | 47-74 | 6.5-6.6 |

| Cost at 400,000/s, one run each | 0.2.0 | Prefaulting |
|---|---|---|
| Peak RSS with a replica down for 30 s, MiB | 2,740 | 2,616 |
| Its restart with a snapshot: until it has a quorum, and until it serves, s | 5.3, 42.5 | 4.3, 27.9 |
| Longest safepoint of any replica, warm-up included, ms | 107 | 15 |

Populated memory that ZGC has not touched is missing from the RSS: about 130 to 270 MiB at that rate. The warm-up takes 19 to 22 s with both builds.

### Huge pages

`-XX:+UseTransparentHugePages` gives ZGC none while `/sys/kernel/mm/transparent_hugepage/shmem_enabled` is `never`, the kernel's
default. `MADV_COLLAPSE` works with every value but `deny`. The first version left about 280 MiB from the start-up in small pages, so
the warm-up now ends by collapsing those. The gain of huge pages by themselves was measured only in the C program. The executor's
CPU time at 1,000,000/s did not change visibly.

### Options that were not built

- **A smoother soft limit, or allocating arrays ahead of need.** Both leave the commit in ZGC, where it blocks other allocations and safepoints.
- **A size predicted from the command rate.** The soft limit leads the heap far enough, and also covers the restore of a snapshot.
- **Smaller arrays in the applier.** Its arrays are at most 128 KiB already. The GC log shows medium pages from other code, which
  was not identified; a populated page costs no time to commit.
- **Another collector.** Its threads would still wait about 8 ms for each new 2 MiB.

The prefaulter depends on the name and the commit order of ZGC's file. `HeapPrefaulterTest` fails if a JDK changes the name. It is off
with `UseNUMA`, where each node has its own range of the file.

## Exhausted direct memory

`-XX:+ExitOnOutOfMemoryError` acts only on errors that the VM itself raises. The one for direct memory is thrown by Java
code, and Netty and gRPC catch it and close a connection. With a limit of 16 MiB and sixteen concurrent requests of
3 MiB, a replica stayed up. Such a replica can lose any connection, also to a peer, while it looks healthy. A crash is a
fault that the cluster handles within a second and that the supervisor repairs, so the process should end.

| Option | Assessment |
|---|---|
| A default uncaught exception handler | The peer transport passes errors to it, but gRPC, failed writes and event loop tasks do not. Not built |
| A wrapper around the buffer allocator | Must be set on every bootstrap, is on the per-command path, and misses a buffer that grows. Not built |
| `-XX:AbortVMOnException=MemoryError` | On main. The VM checks where an exception is thrown, so no library can catch it first |

The costs: the flag is diagnostic, its message looks like a JVM bug, and the direct memory that clients can hold needs
[a bound](incomplete-input.md). An application that embeds a replica chooses its own JVM
options. `DirectMemoryTest` times out without the flag.

## A saturated disk

A test that saturates a real disk depends on the machine. `JvmOptionsTest` instead sends the collector's log to a pipe
that it does not read, so that a write blocks indefinitely. The program's 100 collections finish with `-Xlog:async`; without
it they had not finished after 60 s.

## Start-up of client commands

Client commands use the serial collector and the first compiler tier only. With those, `seatlog get` against a local
cluster without WAN delay took 1.59, 1.71 and 1.74 s on a busy machine. With a dynamic class archive it took 0.92, 0.86
and 1.03 s, launcher included, in alternating runs. Writing the archive made the first command take 3.3 s.

`-XX:+AutoCreateSharedArchive` would need no launcher code, but archives whatever runs first, even `--help`, and lets
concurrent commands write the same file. The launcher instead keeps the archive of a successful command, by a rename.

## The margin on many connections

A margin of 3 s of allocation took the replica that serves `many-connections` to an RSS of 4,299 to 4,732 MiB, with about 1 GiB of live data. It allocated 870 MB/s for 80,000 commands/s.
One run each on 12 cores, where the scenario's limit is 3,072 MiB:

| Change | RSS, MiB |
|---|---|
| Before | 4,299 |
| That margin is at most half of the live data. With a flight recording; the heap outgrew its limit during a checkpoint | 3,527 |
| Also a unary request is read into an array of its length, not of 16 KiB: a third of all allocation. Other changes lie between the two builds | 2,635 |

No other allocation site had over 1.2%. The cost of the smaller margin at millions of commands a second was not measured; there the deduplication table alone reaches gigabytes within a minute.
