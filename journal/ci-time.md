# The time of CI

## Problem

`.ci/run` must pass in 15 minutes on two cores. It once took 17.5, on cores shared with a soak. On two cores of its own
it took 734 s (b657413): 140 s to compile and lint, 540 s of tests and 49 s for the release. That was 1,147 s of CPU
time, and the cores were idle for 193 s in all, mostly while tests with sockets waited.

## Runs

Each figure is one run of a fresh clone under `taskset -c 22,23`, with the Maven repository filled. Benchmarks ran on the
machine's other cores, and changed the speed of these two: a fixed loop took between 32 and 101 ms of CPU time. The
later commits also have more tests. The rows therefore rank the variants only roughly.

| Variant | Wall time, s | CPU time, s |
|---|---|---|
| One Maven run, one module at a time | 734 | 1,147 |
| A parallel compilation first, new JVM options, and the simulator's tests in parallel | 841 | 1,234 |
| The same with the simulator's tests in sequence, and modules overlapped by `.ci/bin/java` | 544, 443 | 878, 675 |

The last is on main; the loop averaged 57 ms in its first run and 42 ms in its second.
No test's limit, workload or seed has changed.

## Parts

Where variants are compared by CPU time, they ran at the same time on the same two cores.

| Change | Result | Kept |
|---|---|---|
| Maven with only the first compiler tier | 112 s of CPU time instead of 190, to compile and lint up to `replica`. It pays only in a parallel build, since the second tier otherwise has an idle core | In CI |
| The parallel collector for Maven | 189 s instead of 190 | No |
| The serial collector and a young generation of 128 MiB for tests | 68 s instead of 78 for 24 simulator seeds; 105 s instead of 101 for the tests of `core` | Yes |
| Only the first tier for all tests | `core` took 80 s of wall time instead of 29, and `simulator` 196 instead of 74, on slower cores | Only for `cli` and `peer-benchmark`, which compete with replica processes |
| An initial heap of 64 MiB for the replica processes of tests | Not measured by itself. They still use ZGC, and no longer commit and prefault 1 GiB each | Yes |
| The simulator's tests in parallel | 129 s of wall time instead of 74, on slower cores | No |

## Why not `mvn -T` alone

Several tests find a free port, release it and bind it later, also after they restart a replica. Another module's tests
could take it meanwhile, and would also delay the heartbeats of real replicas. `.ci/bin/java` holds a lock for those
modules, and lets only the modules without sockets run beside them. A new module gets the lock by default.

Surefire sets `JAVA_HOME` to the directory above that script's, so the first version executed itself forever.

## On 32 cores

With that lock, CI took 22 minutes on 32 mostly idle cores, and the catalog, the feed and epochs were about to add more.
`.ci/bin/java` now starts each test JVM in its own network namespace, so ports cannot collide, and a module runs seven JVMs at once.

| Change | Result | Kept |
|---|---|---|
| Namespaces and four JVMs per module | 16 minutes of tests beside other builds; the simulator took 11, of which one loop over outages took 6 | Yes; that loop is now a parameterized test |
| Three threads per JVM for `core` and `simulator` | `core` took 74 s instead of 158 to 187, under varying load | Yes |
| The same with the 3 GiB heap of one thread | The simulator ran out of memory | No; it has 9 GiB |
| Both compiler tiers for Maven | 3:47 to compile and lint instead of 4:11, beside other work; the chain of modules is the limit | No |

A namespace has only a loopback interface, which revealed that every client command printed a warning of Netty there.
