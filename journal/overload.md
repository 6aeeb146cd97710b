# Where commands waited under overload

## Problem

At 12,000,000 commands/s, 39% ended as unknown and the slowest answer took 16 s, while the replicas' execution lag stayed under
2.6 s. The waiting was before admission, and it had several causes, each hiding the next.

## Causes

1. **The generator's heap grew under load.** In a 6 s profile its threads spent 110 s in ZGC page allocation, for 2.9 GiB. The
   first touch of a page is slow on a virtual machine. `HeapReservation` now allocates the ledger and touches the rest first.
2. **The client had no backpressure.** It handed every batch to gRPC, whose buffer has no bound, and counted it as sent. So a
   command that never left the process ended as unknown. It now waits in the client, and is refused after 250 ms.
3. **The client's I/O thread was saturated by final statuses alone,** at 0.99 of a core for about 2,000,000 a second. Each took a
   lock and a clock reading, and bench had raised `maxInFlight` to 16,000,000, which left room for 7 s of load.
4. **A refusal cost the replica as much as an admission,** which eager retries multiply. `StreamCodec` now counts a batch's
   commands from two field lengths, and the protocol thread never sees it.

## Runs

`bench --scenario overload` on a 32-core virtual machine with nothing else in it, one run per row. All but the first have eager
retries. Other commits made the executor faster meanwhile, so the executed counts do not isolate these changes.

| Commit | Change | Attempts | Executed | Unknown | Slowest refusal | Slowest answer |
|---|---|---|---|---|---|---|
| efebb7b | | | 29 million | 70 million | | 16.5 s |
| 753f4c2 | 2, 4 and a first version of 1 | 145 million | 22 million | 39 million | 16.5 s | 18.9 s |
| c490c60 | 3, and the [smaller window](admission.md) | 380 million | 41 million | 0 | 3.5 s | 3.5 s |
| 09f9a51 | Results decoded into reused arrays | 414 million | 43 million | 0 | 4.5 s | 4.7 s |
| 87e5f2f | No retry that would end after 1.8 s; retries in the generator's warm-up | 435 million | 38 million | 0 | 3.8 s | 4.3 s |
| a28dbf6 | 1 corrected | 485 million | 48 million | 0 | 2.4 s | 2.8 s |
| a28dbf6 | | 518 million | 51 million | 0 | 2.2 s | 2.5 s |
| fd4e209 | | 446 million | 45 million | 0 | 2.54 s | 3.3 s |

In the runs of a28dbf6 the reference load had no refusal, and a p99 under 500 ms, from 2 s after the overload. The largest RSS was
3.2 GiB. The last run missed the scenario's limit of 2.5 s for a refusal. The estimate of a retry's end left out its wait to be
sent, and now includes it (885e747; 2.2 s in the next run). Six attempts around the world take about 1 s without any queue.

Beside other jobs, the limit was missed again. A log of each slow refusal's attempts put them all in one episode of 400 ms. The clients' I/O
threads were saturated, so retries that had been judged prompt took up to 2 s.

| Retry rule | Slowest refusal per run, s | Steal, % |
|---|---|---|
| Judged by the last attempt | 2.72, 2.67 | Not recorded, 12 |
| Judged by the slowest refusal of the last 2 s | 2.88, 2.03, 2.68, 2.09, 2.70 | 1 to 8 |
| **Also no retry while the I/O thread's tick is 100 ms late** | 2.23, 1.89, 2.05 | 2 to 7 |

The second rule alone was a wrong guess: at the onset no refusal has been slow yet. The number of attempts stayed at 370 to 450 million.

One client against a front end that refuses everything, at 2,400,000 commands/s for 8 s, on a shared machine:

| Client | CPU of the I/O thread per attempt | Slowest refusal |
|---|---|---|
| 753f4c2 | 150 ns | 3.7 s |
| A lock and a clock reading per message; the default `maxInFlight` (c490c60) | 96 ns | 1.5 s |
| Reused arrays (f6cefcc) | 63 ns | 1.6 s |

## Wrong guesses

- **That the generator's late start was deoptimization.** It ran 1.5 s behind for the first 4 s, and warming up its retry paths
  changed nothing. A profile showed page allocation again: the list that held the touched memory was a dead local variable, which
  the interpreter kept alive through `System.gc()`. With that fixed, the generator's p99 delay fell from 1,581 to 14 ms.
- **That backpressure on the stream would be enough.** The queue only moved to the I/O thread's tasks.

## Not built

- **Refusing in the client by the observed refusal rate.** It would spare the replicas, but an overload test would then no longer
  reach them.
- **One result for a whole refused batch.** It changes the API, and the client's work per command would remain.
