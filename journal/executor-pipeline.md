# Taking work off the executor's thread

## Problem

The executor took 2.7 µs per platform command, 0.85 µs of it outside the catalog, and 600,000 commands/s allow 1.67. The [second thread](applier-speed.md#two-threads)
did not help: it needed a backlog of 3 batches and 3,000 commands, and below 1,200,000 commands/s each own instance ended the backlog. At 400,000 offered it used 0.02 cores, beside an executor at 0.89.

## Design

A batch takes seven steps. Only two need the executor's thread.

| Step | Needs | In order |
|---|---|---|
| Decode, and hash IDs and commands | Nothing | No |
| Reserve the request IDs | The table | Yes |
| Prepare: the state machine decodes and validates | Nothing | No |
| Execute | The executor | Yes |
| Encode the results, and sum their hashes | Nothing | No |
| Store the results, record them for the checkpoint, match retries | The table | Yes |
| Report to the listeners and the protocol | The executor | Yes |

`BatchScheduler` gives each thread the ready step of the oldest batch. The executor takes any step for which it would wait, since a helper's wake-up takes from 30 µs to
milliseconds on a busy host. Own results leave as soon as they are stored, so they no longer end a backlog.

Helpers cost CPU time, so they start only for 3,000 commands, or for 200 while the executor is over 70% busy. A busy executor also stops executing early, and leaves replies to the protocol's thread.
The simulator runs the same scheduler for every backlog of two batches, with helpers on its one thread.

| Option | Verdict |
|---|---|
| The state machine on a thread of its own, fully asynchronous | Not built. A listener may read the state at each watermark, and captures, restores and epochs would each need a drain. |
| Batches stay in flight between the executor's steps | Not built, for the first of those reasons. By calculation it saves the first and last steps of one batch per step: 0.3 ms, or under 1 ms of waiting at 600,000/s. |
| Slices of 256 commands | Not built: a listener sees an instance in at most two calls, and the catalog's lanes need large windows. |
| **The steps of one backlog overlap** | On main. |

## Less work per command

Versions took turns in one JVM, each in its own class loader: 120 turns of 100,000 commands of the reference workload, in batches of 2,000 on one thread. The machine is an Intel Xeon
(Emerald Rapids, 2.1 GHz) with other load, about half as fast as the AMD machine of [the earlier figures](applier-speed.md). Median ns per command; only figures in one row compare.

| Change | Executor's steps: before, after | Other steps: before, after |
|---|---|---|
| Seat pages of 8,192 seats instead of 1,024; main has 4,096, which wastes 2% of the collector's pages instead of 6% | 200, 191 | |
| Seats decoded into arrays in the prepare step, and prefetched 128 commands at a time with both lines of a record | 191, 116 | 172, 212 |
| All keys converted in one loop | 132, 127 | 240, 222 |
| One probe for a new ID, and IDs in arrays | 134, 127 | 236, 199 |

Finding a batch's commands without decoding their keys gains nothing in the applier, which needs them. It serves the transport's validation, the admission, the metrics and the overview page, and has no figure of its own.

**Deflate** of the saved results took 85 ns per command at 2,000,000/s, 5% of a replica. A result's size and first 8 bytes repeat within a batch, so `ResultEntries` replaces them with the slot of a cache of 32.

## In a cluster

Five replicas and the load on 32 vCPUs of an AMD EPYC, one run each. The host's steal differs between runs, so these rows do not isolate a change. "Scheduler" has only the design above; "all" also has the smaller changes, and the catalog's lanes.

| Load | Version | Steal, cores | Result | Executor, helpers: cores |
|---|---|---|---|---|
| Platform, 250,000/s, a kill | Before | 6.1 | Slowest 780 ms | 0.81, 0 |
| | Scheduler | 0 | Slowest 462 ms; p99 218 ms before the kill | 0.65, 0.15 |
| Platform, 400,000/s | Before | 1.1 | 15% refused | 0.89, 0.02 |
| | Scheduler | 8.1 | 20% refused | 0.79, 0.17 |
| Platform, 450,000/s, a kill | All | 0 | The rate was held, with a p99 of 320 ms after the kill; the output lost the slowest answer | 0.66, 0.31 |
| Platform, 600,000/s | All | 0 | 10% refused; p99 1,346 ms | 0.75, 0.42 |
| Reference, 2,000,000/s | Before | 6.6 | 19% refused | 0.54, 0.37 |
| | Scheduler | 0 | No refusal; p99 230 ms after 3 s | 0.71, 0.42 |
| Reference, 2,500,000/s for 60 s | All | 0 | p99 235 ms at times; otherwise 2,000,000/s executed | 0.45, 0.50 |
| Reference, 3,000,000/s | All | 0 | 21% refused; 3,400,000/s in one early second | 0.46, 0.51 |

At 400,000/s of the reference workload a warm executor takes 0.18 cores on the Intel machine. At 200,000/s it allocates 75 bytes per command, of which 31 stay in the table.

## What stands in the way

- **Platform:** at 600,000/s, 72% of the executor's samples are in the catalog's windows and 8% in captures. All else is at most 0.28 µs per command, instead of 0.85. The executor also waits for a quarter of the time: a sampler found it
  up to 27 ms in `awaitLanes` and 24 ms in the scheduler, behind threads that had lost their core. The lanes waited 0.37 cores on the run queue, with 24 of 32 vCPUs busy.
- **The highest rate:** the shared disk. In the slowest 1% at 2,500,000/s, the two syncs took 76 and 89 ms, and the executor's queue 11 ms, on 19 of 32 cores. The rate then settles at 2,000,000/s,
  which would be 45 bytes per command and replica at the [throttled 450 MB/s](throughput.md#the-disk). The disk's throughput was not recorded. SOFAJRaft writes no feed, and sustained 2,500,000/s for 20 s.
- **Without the disk,** on `/dev/shm`, 2,740,000/s of an offered 3,200,000 executed for 20 s, with a p99 of 1.1 s. The replicas took 22.7 cores, or 1.7 µs per command each; I had computed 3,600,000/s from the runs above.
  That run has no profile. At its cost, 4,000,000/s would need 33 cores for the replicas alone, and the executor with its helpers was under a third of a replica in the runs above.
- **Early execution** takes 22% of one replica's executor at 400,000/s, about half of it cache misses in a table of 8 MB. A table that fits the cache would need generations of bits, for an estimated 0.01 cores. Not built.

## Wrong guesses

- **"Conflict detection with several keys and a hot one causes the 2.4 s after a kill."** A profile across a kill has no sample in the conflict index or the edge search: with lookahead every instance covers all earlier ones, also after a recovery.
  The cause is saturation. A kill blocks execution for about 300 ms, and an executor at 85% needs 1.7 s to work that off, while admission refuses.
- **"The stalls above 2,000,000/s are in the executor's code."** A sampler took the executor's stack whenever it had reported no batch for 8 ms. On a host without steal, the only stall in 24 s at 2,000,000/s was the checker's copy of all seats, after the load.
  The run before it, with 6.6 cores of steal, fell to 1,200,000/s. Later runs showed one cause in the code: every 100 ms, all threads that read the clock waited for the one that read `/proc/uptime`,
  once for 47 ms. They now continue.
