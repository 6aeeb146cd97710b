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
| "Record the first run of the whole target" | 600,000/s, 170 s, a kill | 558,000 | 256, 3,592 | With the late generator |

In the last row, Frankfurt was killed and started 10 s later. It had restored its state after 27 s, needed no checkpoint of a peer, and served after 67 s. Without it, the others executed about 400,000/s.

**A transfer over a real limit of 400 Mbit/s,** at 100,000 commands/s, gained 31 to 33 MB/s of the 44 to 46 that the machine received, which include the live log.
After a cut of 0.5 s, the old code fell to 0 within the 10 s that were observed. With "Stop one reordered part from repeating a whole transfer", it fell to 21 MB/s and recovered within 10 s.

## A question for one AMD machine

How much of the executor's time is cache traffic between cores, which the development machine's Xeon does not have, and does prefetching speed up the checker's model on slow memory?
