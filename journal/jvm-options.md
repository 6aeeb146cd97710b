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

## Other collectors

One 30 s run each at 2,500,000/s beside builds, all overloaded, so they rank nothing. Generational Shenandoah and G1 had
huge pages and a 12 GiB limit. Their replicas used 14.8 and 14.3 cores and 10.1 and 9.0 GiB, and ZGC's 12.0 cores and
4.1 GiB. Neither looked worth a quiet run.

## Transparent huge pages

Not enabled. ZGC maps its heap as shared memory, which `/sys/kernel/mm/transparent_hugepage/shmem_enabled` governs, and
that was `never` on the test machine, as is the kernel's default. `-XX:+UseTransparentHugePages` then gave the heap no
huge pages and printed a warning. Their effect where the kernel allows them has not been measured.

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
