# An RSS above 3 GiB in `non-reading-client` and `long-outage`

**Found by** a developer (a model), in [runs of the scenarios](scenario-runs.md). The two reached 3,434 and 3,524 MiB, against 3,072; 0.5.0 had missed by less.

## Causes

A log of the soft heap limit and the JVM's native memory tracking showed three.

- **The margin followed any garbage,** and the heap never shrinks. The reference load allocates 140 MB/s, the source of a snapshot 390, and the peak of events and carts 450.
  With 1,630 MiB of live data, that source's limit rose to 2,980 MiB.
- **A completed HTTP response retained its request,** in the check for a revoked token. The memory limits do not count that. Behind the client that reads nothing, the live data grew about 500 MiB beyond the reference load's.
- **glibc kept freed memory** in up to 8 arenas per core: 200 to 480 MiB of anonymous memory were unknown to the JVM.

## Fixes

The margin is at least 448 MiB instead of 640. It widens only for allocation above 288 MiB/s, of which at most 20 times the bytes of the stored commands count (`seatlog_stored_command_bytes_total`).
Only a GET keeps its request. The launcher sets `MALLOC_ARENA_MAX=2`.

| Change, one run each | `non-reading-client`, MiB | `long-outage`, MiB |
|---|---|---|
| Before | 3,434 | 3,524 |
| The smaller margin, which ignores the sending of a snapshot | 3,085 | 3,106 with 65 s of downtime |
| Also the request and the arenas | 2,843 | 3,207 |
| **The bound by the commands' bytes,** in place of the rule for snapshots | Not run | 3,006 |

**Wrong guess:** that only the snapshot's source has more garbage. Three peers grew after the replica served again, presumably while it fetched the feed.

**Cost.** More collections at the reference load, whose p99 did not change. The peak of events and carts keeps its margin.
The restarted replica still has about 850 MiB of anonymous memory for some seconds, so `long-outage` passes by only 66 MiB.

**Tests.** `SoftHeapLimitTest.onlyTheGarbageOfAHighLoadWidensTheMargin`. `RequestRetentionTest` watches a request through a weak reference, and `LauncherTest` reads a replica's environment.
Only the scenarios show the RSS itself; the simulator has no heap, and CI cannot carry their load.
