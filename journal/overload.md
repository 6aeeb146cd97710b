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

## Late refusals in one run of three

At 877d293 the limit was missed in two runs of six. Flight recordings, and a log of late ticks and of each slow refusal's attempts, showed
two kinds of episode, both in the client's process.

- **In the first 3 s,** the I/O threads got 40 to 60% of a core while the JIT recompiled their refusal paths. A turn of the event loop took 300 to
  800 ms, and an attempt needs several turns. The client kept sending new commands meanwhile. Bytes in the emulated delay also escaped the
  stream's limit of 4 MiB, so remote replicas looked silent and got second copies.
- **After about 10 s,** the checker's backlog had filled the reserved heap, and threads waited up to 220 ms for each new page.
  A third of the allocation was a defensive copy in `ByteString.writeTo(OutputStream)`.

The flight recorder was on in these runs, which makes the episodes worse. The first five rows took turns.

| Change | Slowest refusal per run, s | Generator's largest delay, ms |
|---|---|---|
| None | 2.43, 2.41, 1.74; in six earlier runs 2.11 to 3.18 | 290 |
| Only no copy (0a6eb84) | 1.88, 1.77, 1.83 | 489 |
| Only heap for the backlog (9a65448) | 2.24, 2.12, 1.88 | 62 |
| Only refusing while the tick is late and the replica sheds load (03e9069) | 1.95, 2.11, 1.92 | 507 |
| All three | 1.81, **2.77**, 1.80; in four earlier runs 1.70 to 2.14 | 99 |
| Also counting bytes in the emulated delay (7bda1a0); not measured alone | 1.99, 1.77, 2.16, 1.91, 1.79, 1.67 | 162 |

Without the recorder, in six alternating runs on another machine, the old code took 1.59 to 3.87 s and the three changes 1.63 to 1.79 s.

The changes cost throughput where the handler is the bottleneck. With 0.7 µs per result, 1,200,000 commands/s and a fault on a saturated
8-core machine, the client executed 22% fewer commands; three other workloads were within about 6%. Over all 36 runs per client, unknown
outcomes fell from 17.9 to 2.9 million.

## A fault during the overload

`--scenario overload --faults F`, with virginia down from second 5 to 15. The commands that a paused replica holds are unresolved, so their
retries must be admitted elsewhere.

| Priority for [old requests](congested-disk.md) | Fault | Unknown | Slowest answer, s |
|---|---|---|---|
| Only on a saturated disk (877d293) | Kill | 0, 0 | 2.5, 2.3 |
| The same | Pause | 813,859 and 538,928 | 10.0, 10.0 |
| **In any full window** (15a5d36) | Pause | 0, 0, 0 | 3.7, 4.8, 3.7 |

On one 8-core machine at 3,000,000/s, the slowest answer still exceeds 5 s in 14 of 18 runs, against 18 before. Its median fell from 10.2 to
6.2 s. The two series ran on different machines and did not alternate.

## The generator's heap check

The check counted only the ledger, so `-Xmx2g` accepted 88 s at 1,001,000/s and ran out of memory. It now adds 512 bytes per command per second
for the commands in flight, up to 1 GiB (7665d9b). That figure is an estimate from one GC log. A fixed allowance would have refused small
runs that fit. With 2,760 MiB, just above the new limit, the same run on 8 cores finishes, but its check is `INCOMPLETE`.

## Wrong guesses

- **That a saturated client should wait longer before it takes an overloaded replica for silent.** The one run with that rule took 2.58 s.
- **That the generator's late start was deoptimization.** It ran 1.5 s behind for the first 4 s, and warming up its retry paths
  changed nothing. A profile showed page allocation again: the list that held the touched memory was a dead local variable, which
  the interpreter kept alive through `System.gc()`. With that fixed, the generator's p99 delay fell from 1,581 to 14 ms.
- **That backpressure on the stream would be enough.** The queue only moved to the I/O thread's tasks.

## Not built

- **Refusing in the client by the observed refusal rate.** It would spare the replicas, but an overload test would then no longer
  reach them.
- **One result for a whole refused batch.** It changes the API, and the client's work per command would remain.
