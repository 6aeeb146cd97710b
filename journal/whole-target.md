# The whole target at once

## Questions for separate machines

1. Do five voters and ten readers carry 500 million seats, 600,000 commands/s, 2,000,000 reads/s, 20,000 connections and a feed consumer at the same time, and
   does a power loss of all voters at that peak lose anything? One machine holds only five such states, and the readers need ten more.
2. Up to which rate does a p99 of 220 ms hold at that size, and what do the reads add to it?

## Method

Sixteen virtual machines had 8 vCPUs of an AMD EPYC (Zen 5) and 32 GiB each: five voters, two readers per region, and one for `bench`. They had TLS and the five-region round trips; the load machine had no added delay.
[The procedure](where-the-time-goes.md#procedure) is that of the earlier runs. Each figure is one run.

- **Commands** use one stream of the client library per region. `bench --feed` is the consumer, and compares every change with the model.
- **Reads** come from `RATE=205000 DEPTH=8 CONNECTIONS=2000 THREADS=2 bin/load-readers` **on each reader's own machine**, not pinned, so they cross no network, and wrk takes 1.5 of the reader's cores. They are **pipelined by 8**.
  Single reads reached only 44,000 to 123,000/s per machine even so: each took 24 to 36 µs of the reader, over 40% of it in the kernel, and as much of wrk.
  `bench` sends another 5,000 single reads/s over the network, checks each age, and compares a sample with the history.
- **The power loss** kills all voters without closing their connections, and drops the unsynced writes of the log, the feed and all manifests. Their markers and page caches are then deleted, and they start 4 s after the loss.
  That file system has 8 GiB, so **`snapshot-data` was on one that lost nothing.** Readers and clients keep their power.

## The first run

Voters on "Record the simulator's sweeps of 0.5.0", with `--duration 180s --histories 2`. The power loss came after 90 s.

| Target | Measured | |
|---|---|---|
| 500 million seats in 250,000 events, 45% sold | Loaded in 303 s | Met |
| 600,000 commands/s after a tenfold step | 512,000/s before the power loss, with 14% refused; 534,000/s afterwards | **Missed** |
| p99 of at most 220 ms | 1,626 ms; 1,060 in the median second before the power loss | **Missed** |
| 2,000,000 reads/s on 20,000 connections | 2,050,000/s were sent, on schedule | Met, pipelined |
| At most 1 s old | p50 0.3 to 2.8 s and p99 0.5 to 8.7 s by reader; three of ten had a p99 under 1 s | **Missed** |
| The feed has every change | All 47,313,659, once and in order; p50 lag 234 ms | Met |
| A power loss loses nothing | Clean and complete: 70,330,549 commands, five final states, 23,153 maps. 473,427 outcomes were unknown | Met |
| A restarted replica serves within 30 s | Commands executed again 44 s after the power loss, and the slowest voter served after 90 s | **Missed** |

No quorum was connected for those 44 s, and the slowest answer took 9.5 s. Readers refused reads from 5 s after the power loss, and all were current again unaided, most within 5 s of the voters.
The voters read their files in 3 to 6 s, had rejoined after 18 s, and restored their states in 22 to 33 s.

**Admission was the wait:** 290 of the typical command's 524 ms in its voter. Every executor was about 65% busy, its lanes waited 0.3 to 0.5 cores for a vCPU, and the hosts withheld 0.1 to 1.1 cores.
Two voters were up to 4 s behind, which aged their readers. Other readers fell behind by themselves: 5.2 s in Frankfurt, whose voter never lagged by over 0.5 s.

**The load machine was nearly saturated,** with 1.75 idle cores. Its senders waited 3.2 cores for a vCPU, the model checked only 170,000 commands/s, and the collector took 1.1 cores. The p99 of its own delay was 3.7 ms.

### What the reads cost the commands

At 250,000 commands/s for 170 s, none was refused, and the p99 was 282 ms. Reads ran in every second interval of 20 s, at 1,700,000/s with the setup of their connections.

| | Median of the commands' p99 per second, ms, by interval |
|---|---|
| With reads | 236, 249, 231, 234 |
| Without | 224, 240, 237 |

The means differ by 1.6%, and the intervals of one kind by 8%, so this neither shows nor excludes 2%. The median age was 0.2 to 0.3 s in 36 of 40 intervals, but its p99 was above 1 s in 11.
Three readers also had such an interval without reads. Frankfurt's host withheld 1.6 cores; 220 ms held only in the last seconds.

### What failed in the tools

- `bin/load-readers` lost wrk's result in long runs, here for nine readers of ten: curl's full buffer ended within a line of their common pipe. The rates above are counted in wrk's script.
- A soft heap limit of 14 GiB for `bench` saved no collector time, and its first touch of that memory made the generator 3 s late. These hosts back memory slowly.

## The voters alone, on the same machines

Each check was clean and complete, except that the transfers were stopped early.

| Last commit | Offered | Executed per second | p50, p99, ms | Notes |
|---|---|---|---|---|
| "Record the simulator's sweeps of 0.5.0" | 100,000/s, 55 s | All | p99 221 in the median second | 212 to 266 by second |
| The same | 600,000/s, 60 s | 598,000 | 230, 1,057 | The slowest 1% waited 791 ms in admission, with executors 65 to 78% busy |
| The same | `--even`, 60 s | 474,000 | 732, 1,453 | 292,000/s in [the last run](where-the-time-goes.md#faults-and-an-even-spread) of nearly the same code, on other hosts |
| "Return to the sustained rate after a stall" | 600,000/s, 60 s | 593,000 | 220, 1,025 | Steal of 1.0 and 1.2 cores on two voters |
| The same | `--even`, 45 s | 583,000 | 486, 1,245 | Lanes 1.1 cores instead of 0.75 |
| "Record the first run of the whole target" | 600,000/s, 170 s, a kill | 558,000 | 256, 3,592 | With the late generator |

**The p99 follows the steal of the worst voter.** In the fourth row, it was 235 to 307 ms in the five seconds in which no host withheld over 0.4 cores, and 776 to 1,478 ms in the ten in which Sydney's withheld 2.5 to 4.1.

In the last row, Frankfurt was killed and started 10 s later. It had restored its state after 27 s, needed no checkpoint of a peer, and served after 67 s. Without it, the others executed about 400,000/s.

**A transfer over a real limit of 400 Mbit/s,** at 100,000 commands/s, gained 31 to 33 MB/s of the 44 to 46 that the machine received, which include the live log.
After a cut of 0.5 s, the old code fell to 0 within the 10 s that were observed. With "Stop one reordered part from repeating a whole transfer", it fell to 21 MB/s and recovered within 10 s.

## A question for one AMD machine

How much of the executor's time is cache traffic between cores, which the development machine's Xeon does not have, and does prefetching speed up the checker's model on slow memory?

Two idle Zen 4 machines ran `CatalogBenchmark`. Writing more shared cache lines changed a window by at most 8%, so that traffic is not the cause. But the executor took 511 ns per command on the machine with 1 s of steal,
and 981 ns on the one with 20 s, while the lanes did equal work. [Prefetching in the model](history-checker.md#a-model-that-is-slower-than-the-load) gained nothing.

## Questions for the final code

3. What do the first two questions give after the changes to the executor, admission and the readers? How long do a restart at the peak and a rebuild over 400 Mbit/s take?
   A second set of five voters and a load machine runs the rebuild at the same time, and a power loss with a catalog that is small enough to put `snapshot-data` on the lossy file system too.

## On busier hosts

All later machines had a Zen 4, with overlapped loads of 20 to 48 ns instead of 9 to 19, and their hosts withheld up to 5.1 of the 8 cores. The steal moved among the machines by the minute, so replacing one did not help.
**These runs cannot be compared with those above.** `bench` had `-Xms10g -XX:+AlwaysPreTouch` at the peak. Every check was clean and complete.

| Last commit | Offered, for 60 s | Executed per second | p50, p99, ms | Steal by voter, cores |
|---|---|---|---|---|
| "Update the figures of CPU time and packet loss" | 25,000/s | All | 209, 241; the best second 217 | 0.0 to 1.4 |
| "Send every catalog operation in the warm-up" | 100,000/s | All | 217, 345 | 0.3 to 2.9 |
| The same | 600,000/s | 512,000 | 626, 1,425 | 0.2 to 1.4, and 2.9 on the load machine |
| "Update the figures of CPU time and packet loss" | `--even` | 362,000 | 799, 1,446 | 0.1 to 1.8 |
| "Treat earlier request IDs as unresolved beside a lagging executor", on the second set | `--even` | 216,000 | 801, 1,772 | 1.3 to 3.9 |
| The same | 600,000/s, for 120 s | 123,000 | 937, 2,126 | 0.8 on one, 4.2 to 5.1 on four |

**No rate held a p99 of 220 ms** on any of these machines. At 25,000/s, Sydney's two syncs took 20 ms for its slowest 1%, against 1.4 ms in Sao Paulo, whose host withheld nothing.

**A power loss with every file on the lossy file system,** on 50,000 events at 600,000/s offered, lost nothing: 14,141,163 commands, five final states and 8,096,341 changes of the feed were as in the model.
Three voters served 22 s after it. The other two were 20 s behind before it, with over 3.9 cores of steal, and served after 119 and 146 s. One logged a `RejectedExecutionException` of Netty as an error during its warm-up.

### A restart at the peak, and the rebuild

| Run | Last commit | Result | Check |
|---|---|---|---|
| Frankfurt is killed after 23 s of 600,000/s, and starts 10 s later | "Update the figures of CPU time and packet loss" | Restored after 39 s, and **served after 111 s, when the load had ended** (aim: 30). 390,000/s executed, the slowest answer took 2.8 s, and no outcome was unknown. Steal 0.4 to 3.1 | Clean: 55,176,724 commands, five final states |
| `--scenario rebuild` for 480 s over a real limit of 400 Mbit/s. Sao Paulo is wiped and killed again 19 s later, and Virginia is killed for 10 s | "Record a run of the independent check with overlapping faults" | Sao Paulo **voted after 397 s and served after 464 s** (aim: 600), all under load. Virginia served 60 s after its start. The peak executed 281,000/s with the rest refused; no other command was. The slowest answer took 2.5 s. Steal 0.6 to 3.1 | Clean: 70,225,688 commands, five final states |

The transfer fetched 5.6 GB in all, at 5 to 18 MB/s during the peak and up to 30 afterwards, while its host withheld 2.7 cores. No baseline was run: with this steal, the p99 varies by far more than the 10% that it would test.

## The whole target on the final code

The voters had the code of "Treat earlier request IDs as unresolved beside a lagging executor", which one more fix of admission followed. The readers were on the rebuild's commit. The method is that of the first run, on the busier hosts.

The second run repeats the first with a longer load, because that one compared only four final states. Rates and ages are those before the power loss.

| Target | Power loss after 90 of 190 s | After 60 of 220 s | |
|---|---|---|---|
| Steal by voter, cores | 0.4 to 3.5 | 0.4 to 3.7 | |
| 600,000 commands/s | 481,000 | 455,000; afterwards 481,000, on three voters | **Missed** |
| p99 of at most 220 ms | 1,542 | 1,185, in the whole run | **Missed** |
| 2,000,000 reads/s on 20,000 connections | 1,670,000; eight readers served 184,000 to 202,000/s | 1,510,000; eight served 144,000 to 205,000/s | **Missed** |
| At most 1 s old: p99 by reader | 0.7 to 1.4 s on nine, under 1 s on six | 0.7 to 2.1 s on eight, under 1 s on four | **Missed** |
| The feed has every change, once and in order | All 28,170,919; p50 lag 259 ms | All 55,207,883; 230 ms | Met |
| A power loss loses nothing | Clean: 44,156,972 commands, 13,229 maps, and four final states, since Sao Paulo had not started when the load ended | Clean and complete: 86,611,138 commands, 19,301 maps, five final states | Met |
| Unknown outcomes; the slowest answer | 649,036; 9.5 s | 277,468; 9.5 s | No quorum was up |
| Serving within 30 s of the power loss | **199 s** | 33 to 36 s for three voters. The other two needed a peer's checkpoint, and served after 200 and 233 s, when the load had ended | **Missed** |

The slower readers paused their reads to keep following. Those with 3.4 to 4.1 cores of steal, one in the first run and two in the second, fell 12 s or more behind all the same, and refused their reads.
One was still 53 s behind half a minute after the second load. In that run, the two laggards' feeds also ran out of space on the 8 GiB after the load, which they reported.

**In the first run, the laggards prolonged the outage of all.** Frankfurt and Sao Paulo were up to 9 and 36 s behind before the power loss, with 1.9 and 3.5 cores of steal. Their logs exceeded the 1,703 MiB that a start may keep on the heap,
so each restored its state, executed its log and saved a checkpoint before it opened its ports. That took 131 and 166 s. The other three had restored theirs 33 s after the loss, but without markers the rejoin needs all five.
A replica could answer the rejoin from its log alone; that is not built. All ten readers followed again unaided, without a new backup.

**Single reads,** saturated and without commands, reached 44,000 to 174,000/s per reader, and 1,231,000/s in all. The reader had five cores, and wrk the other three with 256 connections.
A read took 21 to 30 µs of the event loops, 45% of it in the kernel; the three slowest machines had over 2.2 cores of steal.
