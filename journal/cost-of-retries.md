# What retries cost the other commands

## Problem

The target is that 3% of retries raise the other commands' p99 by at most 5%. No scenario had retries without a fault, so `platform-retries` was added.
Half of its retries are hedges from the next region after exactly 250 ms, and the others come from the same region within 4 s. The checker expects the first result for each.

## The costs

| Cost | Remedy |
|---|---|
| The whole submission waited for the clock | [Only the retry waits](retry-delays-its-batch.md) |
| Every retry was sent to all replicas, logged and looked up | It joins the executed attempt while it waits. On three replicas, about 86% were never proposed |
| One duplicate made the executor prepare its batch again | `BatchProcessor.omitCommands` takes it out of the prepared lanes |

The remaining 14% are probably hedges whose ID is still current, at exactly 250 ms. That is 0.4% of all commands, and so enough for most batches. A failover's hedges are proposed too.

The table has the executing thread's ns per command in `CommandApplier.applyBatches`, for announced batches of 500 commands of the platform workload on 500 events, without helpers or lane threads.
Batches with 0, 2 and 15 duplicates take turns in one JVM. The versions alternated, on a shared machine.

| Workload | Prepared again | **Omitted** |
|---|---|---|
| Single carts | 885, 1,082, 1,074; 962, 1,175, 1,165; 888, 1,176, 1,081 | 994, 1,052, 1,052; 913, 962, 957; 894, 939, 937 |
| A quarter on 2 to 40 events | 2,177, 2,659, 2,657; 2,106, 2,563, 2,570; 1,877, 2,302, 2,298 | 2,085, 2,159, 2,157; 2,166, 2,257, 2,274; 2,155, 2,239, 2,241 |

A batch with a duplicate took 22% longer, and now takes 4 to 5% longer. The rest is probably the second copy of its results. A batch with an invalid command or with numbered seats is still prepared again.

| Option | Why not |
|---|---|
| Look up old IDs when a batch is announced, and prepare only the others | Not built: the executor's thread would scan every batch once more, and a failover's first attempts have not executed by then |
| Hold every ID above some lower age for a lookup | Not built: it needs a second threshold, and delays failovers |

## On processes

Three replicas and the generator shared six cores, at 50,000 commands/s for 25 s. Other work kept the machine's load average at 50 to 80 in most runs, so these do not settle a difference of 5%.
Every run is listed, with the p99 of the first attempts in ms. Every check was clean. Five replicas at 600,000/s were not measured.

| Cluster | Started by `bench` | With `--config`, alternately |
|---|---|---|
| 0.5.0, with retries | | 588; 583; 512 |
| Now, without retries | 240 | 243; 236; 543 |
| Now, with retries | 238; 236 | 3,383; 269; 505 |

The run with 3,383 ms refused 11%. Its slowest commands waited 76 and 164 ms for their two syncs, against 2 to 13 ms in three other runs. Its last 12 seconds had a p99 of 235 to 276 ms.

**Tests.** `CatalogLanesTest.commandsThatAreOmittedAfterThePreparationHaveNoEffect` and `AnnouncedBatchesTest`.
