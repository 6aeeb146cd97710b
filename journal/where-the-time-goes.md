# Where the time goes

## Questions for separate machines

1. With 500 million seats and each voter on its own machine, what limits 600,000 commands/s, and in which phase do the typical and the slowest commands wait?
   One machine with 32 cores [could not tell](full-size-runs.md) the voters' limits from their competition for its cores. This takes five voters and one load machine.

## Method

Five voters and one load machine each had a virtual machine with 8 vCPUs of an AMD EPYC (Zen 4) and 32 GiB, with TLS and the five-region round trips. The load machine had no added delay to any voter.
Each figure is one run of `bench --workload platform --events 250000 --histories 1`, and every check was clean and complete unless stated.

- **Phases** are those of [`bench`](../docs/bench.md#phases): means over the middle 10% and over the slowest 1% of the executed commands, so a column adds up.
- **Shares** are from `/proc`, sampled each second. *Steal* is time in which a vCPU was runnable and the host ran something else. A tunnel process carries each machine's traffic, on its cores.
- **The hardware**, measured on the idle machines: a dependent random load in 4 GiB of huge pages takes 300 to 360 ns, and an overlapped one 20 to 46 ns; the development machine has 173 and 10. A sync of 64 KiB takes 0.3 to 0.8 ms.

## The first table

Before the executor was split. "Peak" is 600,000 commands/s for 120 s, on "Record the platform workload's latency at several rates" with the phase timers. "Held" is 150,000/s for 60 s, on "Let bench load the catalog apart from a run";
300,000/s was not held here. With five machines, half is the third and 90% is the last.

| Job or phase | Limit, and how it is counted | Measured | Why the last were last |
|---|---|---|---|
| **Command, ms: typical, slowest 1%** | | **Held** / **peak** | |
| Client, network, front end | 2: the round trip to the voter | 5 / 255, from the medians | Peak: the client queues for credits, then refuses |
| Admission and batching | 0 | 1.0, 34 / 313, 432 | Admission follows the slowest executor |
| Proposal's sync | 0.5 | 0.4, 3.9 / 2.2, 8.2 | Steal |
| Quorum | 200: the second nearest peer of three regions | 199, 211 / 193, 230 | Steal at both ends. The peak's typical mixes all regions |
| Commit's sync | 0.5 | 0.4, 3.6 / 2.3, 8.4 | Steal |
| Announcements and dependencies | 0 in those regions | 1.2, 0.1 / 12, 1.5 | Virginia and Tokyo wait 48 and 30 ms, and are still first |
| Executor's queue | 0 | 0.2, 472 / 15, 568 | Held: Sydney's executor was 80% busy while its host withheld 2.5 cores, in the first 6 s |
| Execution | 0.3: a batch of 500 at 0.6 µs | 0.8, 640 / 18, 587 | The same. Peak: Sao Paulo and Frankfurt, with the most steal |
| Reply | 0 | 0.1, 0.7 / 0.2, 0.6 | |
| **At the client: p50, p99** | **203** | **209, 558** / **809, 1,622** | |
| **Executed per second** | 1,700,000 on one thread: an estimated 20 overlapped cache misses of 30 ns | 150,000 / **179,000**, with 70% refused | The executor takes 3.3 to 5.3 µs per command |
| **Machines, s: half, last** | | | |
| Loading 100,000,000 carts | 60: 0.6 µs per cart on one thread | 308 for all, since they execute in step | Executors 72 to 91% busy |
| Restart of all five, idle: files read | 1: 7 GB from the page cache on 8 cores | 12, 21 | Frankfurt read from its disk, with 1.3 cores in I/O wait |
| The same: state restored | 5: 10 GB written at 0.25 GB/s per core, an estimate | 64, 75 | Steal of 3.2. On all, the JIT warm-up took half of the cores for 35 s |
| **Cores of 8 per voter, range** | | **Held** / **peak** | |
| Computing: user time | | 1.5 to 2.2 / 1.3 to 2.0 | Peak: executor 0.59 to 0.81, collector 0.26 to 0.33, API 0.1 to 0.3 |
| Sending: transport thread, tunnel and interrupts | | 0.7 to 0.9 / 0.7 to 1.0 | Includes the transport's user time |
| Disk: I/O wait | | 0.1 to 0.2 / 0.1 | 20 MB/s |
| Waiting for the host: steal | | 0.5 to 1.2 / 0.4 to 3.8 | Changes by the minute |
| Idle: waiting for the executor or for load | | 3.9 to 4.9 / 2.0 to 4.4 | |

The machines mostly wait, for one thread, whose time is cache misses: a third of its samples are in the prefetching loads. The consensus phases are within 2 ms of their limit.
So the executor needs less to do, or more threads; and since admission follows the slowest voters, the host with the most steal sets the cluster's rate.

**With the first parallel lanes** ("Keep the planted bugs in the timing of holds behind a batch processor"), the peak executed 305,000/s with a p99 of 1,638 ms. The executor took 1.9 to 2.5 µs per command, and its helpers 1.5 to 2.5 more.
The collector took 0.3 to 0.45 cores: 23 major and 129 minor cycles in 120 s, because the soft heap limit leaves about 1 GiB above 12.5 GiB of live data.

## Questions after the executor's redesign

2. Does the same hardware now hold 600,000 commands/s, also when they are spread evenly, and through a kill, a power loss and a rebuild?
3. Do ten readers on their own machines serve 2,000,000 reads/s and 20,000 connections, and what does that cost the commands? On one machine, [they competed](reader-throughput.md#with-a-cluster) with each other and with the voters.

## After the redesign

These machines had a Zen 5, where an overlapped load takes 13 to 25 ns, so the gain over the first table is partly the hardware's. All runs offered 600,000 commands/s for 120 s after a tenfold step, unless stated.

| Last commit | Beside it | Most steal | Executed per second | Refused | p50, p99, ms | Commands checked |
|---|---|---|---|---|---|---|
| "Remove two cycles between the bench's classes" | | 0.7 | 580,000 | 3.4% | 428, 1,101 | 70,180,429 |
| "Keep a reader from following a cluster version that it lacks" | 400,000/s for 210 s, readers | 4.3 | 395,000 | 1.2% | 229, 972 | 83,767,577 |
| "Describe the longer turns of near regions" | Ten saturated readers, 20,000 connections | 1.6 | 523,000 | 12.8% | 649, 1,357 | 64,581,245 |

The first row held the rate between checkpoints, with a p99 of 225 to 330 ms in its best seconds. A capture took 15% of the executor's samples.
In the second, the hosts withheld 2.4 to 3.1 cores from Sydney and 4.3 from Virginia. Their clients moved to other voters, and most seconds then had a p99 of 240 to 270 ms. Both machines were replaced afterwards.

### Readers

Two readers per region had 8 vCPUs each, `--no-feed`, and a machine with 4 vCPUs for `bin/load-readers`. [Their journal](reader-throughput.md) has the consequences.

| Load, at 400,000 commands/s | One reader alone | The same among ten | All ten | p99 age, ms, by reader |
|---|---|---|---|---|
| Single reads | 50,700/s | 50,700/s | 593,000/s | 366 to 1,163 |
| Single reads on 20,000 connections | | 67,900/s | 744,000/s | 388 to 2,495 |
| Eight reads per write | 269,000/s | 268,000/s | 2,728,000/s | 355 to 1,913 |

Single reads left three cores of a reader idle: the tunnel seems to be the limit. The median of the commands' p99 per second was 250 ms beside the last row, and 259 ms after the readers had stopped, which the steal makes too noisy to show 2%.

### Hard cases

- **A stale reader stayed stale.** At the peak, four of ten saturated readers fell behind, by up to 41 s. A refusal cost more than an answer, so their event loops went from 2.0 to 4.4 cores and starved the follower.
  The other six had a p99 age of 1.3 to 8 s. Two of them reported 252,000 and 316,000 reads/s; wrk printed no result for four, whose bytes correspond to about 310,000/s each. The fix was not measured on separate machines.
- **A reader took a distant voter** when the nearest was sending another backup. It downloaded at 17 to 30 MB/s, and was ready after 183 to over 300 s instead of 55.
- **Commands on 20,000 HTTP connections** to the voters, on numbered seats, executed 191,000 of 400,000/s with a p99 of 1.8 to 2.7 s. Every machine had idle cores, and each tunnel took about one. These machines cannot measure that case.
- **A restore competed with the JIT warm-up.** Without that, and on the faster machines, it takes 16 to 24 s instead of 31 to 59.

## The second table

On "Mark a figure of the disk as derived", at 600,000 commands/s for 120 s, with `-Xmx20g` as the only JVM option. All 67,632,021 commands were checked. **The target of 220 ms without a refusal is missed.**

| Job or phase | Limit, and how it is counted | Measured | Why the last were last |
|---|---|---|---|
| **Command, ms: typical, slowest 1%** | | | |
| Client, network, front end | 4: the round trip to the voter | 14, from the medians | |
| Admission and batching | 0 | 169, 496 | The offered rate is above the executors' |
| Proposal's sync | 0.5 | 1.0, 2.3 | |
| Quorum | 115 to 200, by region | 166, 171; by region 2 to 12 above the limit | |
| Commit's sync | 0.5 | 1.0, 2.2 | |
| Announcements and dependencies | 0 in the three far regions | 21, 25; there at most 3 | Virginia waits 58 ms for the far regions' batches |
| Executor's queue | 0 | 19, 213 | Sydney, whose host withheld 2.2 cores, and Virginia, whose executor took 1.3 times as long as Sao Paulo's |
| Execution | 0.2: a batch of 500 at 0.4 µs | 21, 293 | The same; a step executes the whole backlog |
| Reply | 0 | 0.3, 0.5 | |
| **At the client: p50, p99** | **205** | **410, 1,120**; the best second had a p99 of 225 | |
| **Executed per second** | 2,500,000 on one thread: an estimated 20 overlapped cache misses of 20 ns | **559,000**, with 6.9% refused | The executor takes 1.1 to 1.5 µs per command, and its helpers 1.6 to 2.5 more |
| **Machines, s: half, last** | | | |
| Loading 100,000,000 carts | 40: 0.4 µs per cart | 313; 372 on another five | One executor thread, 98% busy on the slowest of those |
| Restart of all five, idle: files read | 1, as above | 5, 8 | |
| The same: state restored | 5, as above | 28, 41 | Virginia had 10 GB of files, and the others 6 |
| **Cores of 8 per voter, range** | | | |
| Computing: user time | | 2.5 to 3.6 | Executor 0.63 to 0.82, lanes 0.57 to 0.96, helpers 0.27 to 0.43, collector 0.3 to 0.5, all with system time |
| Sending: transport thread, tunnel and interrupts | | 0.8 to 1.1 | 35 to 48 MB/s received |
| Disk: I/O wait | | 0.1 | 53 to 67 MB/s, with the feed |
| Waiting for the host: steal | | 0.2 to 0.3; Sydney 2.2 | |
| Idle: waiting for the executor | | 1.9 to 3.7 | The lanes also wait 0.2 to 0.5 cores for a vCPU |

The RSS reached 15.5 to 17.2 GiB; the aim is 15.2.

### Faults, and an even spread

The same commit, one run each. Times count from the end of the warm-up.

| Run | Result | Check |
|---|---|---|
| Frankfurt is killed at the peak, and starts 10 s later | 461,000/s for the next 70 s. The slowest answer took 2.2 s, and no outcome was unknown. Frankfurt had restored its state after 30 s, then needed a peer's checkpoint, and did not serve within 60 s | See the next row |
| Then all five lose power, and start 5 s later without markers | They had rejoined 13 s after the start, and restored their states after 26 to 35 s. Commands executed again 45 s after the power loss. 299,949 outcomes were unknown | Clean, on 60,618,026 commands, two histories and five final states |
| `--scenario rebuild` for 330 s; Sao Paulo is wiped and limited to 400 Mbit/s, and Virginia is killed for 10 s | Sao Paulo served after 554 s, **of which the last 235 had no load.** Virginia served 164 s after its start, when the peak ended. The peak executed about 390,000/s, and the other seconds had a p99 of 240 to 300 ms | Incomplete: no violation in 67,893,314 commands, but Sao Paulo had no final state |
| `--even` | **292,000/s,** with 51% refused and a p99 of 3,559 ms, at a steal of at most 0.8. The executor took 2.0 to 2.5 µs per command, and its helpers 3.2 to 4.4 | Clean |

The power loss dropped the unsynced writes of the log only: checkpoints and the feed were on a second file system, which kept everything. Sao Paulo was not killed during its transfer, and no baseline was run.
In the even run, the load machine's host withheld 2 cores, and the generator was up to 1.4 s late.

**The transfer wasted most of its link.** Sao Paulo received 33 to 43 MB/s throughout, but had only 3.3 GB of the checkpoint after 382 s. With no load at all, it gained 11 MB/s, and only in its last 25 s about 30.
Its host withheld 1.2 to 2.6 cores. With an emulated limit, [the rebuild](full-size-runs.md) took 273 s. The fetcher [requested every part repeatedly](transfer-retransmissions.md) once one had been reordered.

### What stands in the way

- **The executor has no headroom at 600,000/s on these machines.** It is at a fifth of the estimated limit, with two to four cores idle. A third of the lanes' samples are prefetching loads, and a dependent miss costs over 300 ns.
  Every delay then becomes a queue in admission. The consensus phases are within 13 ms of their limit, so faster turns or syncs would gain nothing.
- **An even spread doubles the time per command,** presumably since no event stays in the cache.
- **Steal varies more than the changes do.** Three runs of successive commits executed 580,000, 523,000 and 559,000/s, so the postponed images and the fourth lane show no gain here. Only dedicated machines can resolve that.
- **The model checks 280,000 to 350,000 commands/s,** and takes two cores with its garbage. The generator's own p99 delay was 1.8 ms, so it is not the limit.

## The third table

On "Exempt no retries at a replica that has just had a backlog itself", at 600,000 commands/s for 90 s, without readers. These machines had a Zen 4 on [busy hosts](whole-target.md#on-busier-hosts), so the table shows no gain or loss against the second.
All 50,324,559 commands were checked. **The target of 220 ms without a refusal is missed.** [Another entry](whole-target.md) has the runs with readers, faults and an even spread.

| Job or phase | Limit, and how it is counted | Measured | Why the last were last |
|---|---|---|---|
| **Command, ms: typical, slowest 1%** | | | |
| Client, network, front end | 2: the round trip to the voter | 25, from the medians | |
| Admission and batching | 0 | 141, 314 | With Sao Paulo behind, the slower of the other four set the rate |
| Proposal's sync | 0.5 | 2.7, 107 | Tokyo, with 1.2 cores of steal: 401 for its slowest |
| Quorum | 115 to 200, by region | 184, 190; by region 12 to 46 above the limit | Virginia, whose second nearest peer is Sao Paulo |
| Commit's sync | 0.5 | 2.7, 61 | Tokyo |
| Announcements and dependencies | 0 in the three far regions | 16, 28; there at most 1.1 | Virginia and Tokyo wait 26 and 24 ms |
| Executor's queue | 0 | 35, 276 | Sao Paulo, whose host withheld 4.5 cores: it stopped serving after 3 s, and its clients moved. Frankfurt did so for 17 s |
| Execution | 0.2, as above | 39, 274 | The same |
| Reply | 0 | 0.4, 0.9 | |
| **At the client: p50, p99** | **203** | **445, 1,142** | |
| **Executed per second** | 2,000,000 on one thread: an estimated 20 overlapped cache misses of 25 ns | **552,000**, with 7.9% refused | The executor takes 1.2 to 1.3 µs per command, and its lanes 1.4 more |
| **Machines, s: half, last** | | | |
| Loading 100,000,000 carts, on an earlier commit | 50: 0.5 µs per cart | 305 | Not traced; one executor thread in the earlier runs |
| Restart of all five, idle: files read | 1, as above | 5, 7 | |
| The same: state restored | 5, as above | 23, 30 | Sydney, not traced |
| **Cores of 8 per voter, range; then Sao Paulo** | | | |
| Computing: user time | | 3.2 to 3.7; 1.5 | Executor 0.64 to 0.70, lanes 0.75 to 0.79, helpers 0.34 to 0.40, front end 0.3 to 0.7, collector 0.35 to 0.45, feed 0.25 to 0.3, all with system time |
| Sending: transport thread, tunnel and interrupts | | 1.1 to 1.3; 0.6 | 36 to 42 MB/s received |
| Disk: I/O wait | | 0.2; 0.2 | 60 to 65 MB/s |
| Waiting for the host: steal | | 0.1 to 1.2; 4.5 | |
| Idle | | 1.8 to 2.8; 0.9 | The lanes still wait 0.3 to 0.5 cores for a vCPU |

The RSS reached 15.8 to 16.9 GiB, probably with the log that the others kept for Sao Paulo; without a laggard it was 15.1 to 15.3.

### What stands in the way now

- **The hosts.** Each window of the executor waits for its lanes to wake, and on these hosts a wake-up can take milliseconds. [One benchmark](whole-target.md#a-question-for-one-amd-machine) took 511 or 981 ns per command, depending on the steal alone.
  Even 25,000 commands/s had a p99 of 241 ms. **Whether dedicated machines hold the target was not measured.**
- **Little headroom.** The executor is two thirds busy at this rate, so a voter that loses a core or two falls behind. On the quietest hosts, the best seconds at 600,000/s still had a p99 of 233 to 235 ms.
- **Readers load the healthy voters.** They leave a slow voter, so three voters sent 110 to 135 MB/s each. The same machines executed 455,000 and 481,000/s with readers, against 552,000 here; these are single runs with different steal.
- **The model checks 230,000 commands/s during the load,** so the check ended two minutes after it. The generator's own p99 delay was 2.9 ms.

## Procedure

1. Run `seatlog configure` with the five addresses, and set `catalog_seats = 500300000` and `startup_history = "on"`. Set the round trips between the regions, and `net.ipv4.tcp_congestion_control=cubic`.
2. On each voter, run `init`, then `server` with `-Xmx20g`. A data directory needs 15 GB, and its copy 10. Start readers now, a few seconds apart, so that they follow the import instead of downloading 4.5 GB each.
3. On the load machine, with `-Xmx18g`: `seatlog bench --config cluster.toml --allow-inventory-changes --workload platform --events 250000 --load-only`. That takes five minutes.
4. To repeat runs, **stop all five**, and then copy each data directory. Before a later run, stop all five, put the copies back and delete the position markers.
5. After `seatlog status --wait 3m`, repeat step 3 with `--duration 120s --histories 1 --json` instead of `--load-only`. For readers, add `--read-rate 5000 --reader-addresses HOST,...`, and run `bin/load-readers`.
   The check ends about 80 s after the load, with up to 2 GB of temporary files.
6. For the rebuild, use `--scenario rebuild` with a fault file that has only its header, and apply the faults on the machines. For a power loss, use `--histories 2`.
7. [The whole target](whole-target.md#method) adds `--feed`, and `RATE` for `bin/load-readers`.

Pitfalls:

- Copies of running voters, even idle ones, are rolled back against each other, and four of five then rightly refuse to vote. So does a new cluster that meets a running voter with the same `cluster_id`.
- Let the load outlast the restarts: `bench` compares no final state of a voter whose ports are closed when the load ends.
- Record the steal of every machine. It was under 0.1 cores in a probe, and 4.3 on the same machine half an hour later.
- These hosts back memory at the first touch and take freed memory back. `-XX:+AlwaysPreTouch` adds 30 to 100 s to a start. The voters had it, except in the first table's restart and from the second table on.
- The first allocation sample of each thread in a flight recording carries all that the thread has ever allocated. That made the feed's index look like 58% of the allocation.

## Questions for 0.6.0

4. Does the full size hold 600,000 commands/s within twice the limit, 406 ms, through a kill and a restart at the peak, and does the restarted replica serve within 60 s?
   On one machine, five such states compete for its cores, memory and disk. This takes five voters and one load machine, once before the changes, for profiles, and once after them.

## The fourth table

On "Repeat a change of members while the feeds' first reports are missing", before the changes for speed in 0.6.0. One run offered 600,000 commands/s for 170 s on a Zen 4, and Frankfurt was killed after 52 s and started 10 s later.
Two voters ran a sampling profiler for 20 s, and Frankfurt during its restart. All 66,400,780 commands and five final states were checked. **Both targets, 406 ms and 60 s, are missed.**

| Job or phase | Limit, and how it is counted | Measured | Why the last were last |
|---|---|---|---|
| **Command, ms: typical, slowest 1%** | | | |
| Client, network, front end | 2: the round trip to the voter | 222, from the medians | The client queues for credits |
| Admission and batching | 0 | 254, 419 | The offered rate is above the executors' |
| Both syncs | 1 | 3.5, 12 | Steal: 1.9 for both in Virginia |
| Quorum | 115 to 200, by region; up to 250 while Frankfurt is down | 177, 267 | Sao Paulo |
| Announcements and dependencies | 0 in the three far regions | 25, 200 | Late announcements of voters with steal |
| Executor's queue | 0 | 24, 372 | Sydney, which also stopped serving for 23 s. Virginia had 9 and 34 |
| Execution | 0.2, as above | 28, 463 | The same |
| **At the client: p50, p99** | **203** | **734, 1,660** | |
| **Executed per second** | 2,000,000, as above | **387,000**, with 35% refused; 403,000 before the kill | The executor takes 1.4 to 1.7 µs per command, and its lanes as much |
| **Machines, s: half, last** | | | |
| Loading 100,000,000 carts | 50, as above | 320 | One executor thread, 75 to 92% busy |
| Restart of all five, idle: files read | 3: 4.5 GB at 1.4 GB/s | 5.6, 14 | Tokyo, before it began to read |
| The same: state restored | 5 more, as above | 23, 42 | Tokyo and Frankfurt took twice as long as the others |
| **Frankfurt's restart, s after its start** | | | |
| Files read | 5: 7 GB | 13 | 7 s passed before the first read, while the host backed 9 GB of heap |
| State restored | 5 more | 64 | The restore's threads got 2 cores, the compiler 0.6, and the host withheld 2.5 to 3.6 |
| Serving | 26, for the backlog of 31 s at the executor's limit | **153, after the load had ended** | Its transport waited 1.2 cores for a vCPU. It came to need a peer's checkpoint, and restored twice |
| **Cores of 8 per voter before the kill, range** | | | |
| Computing: user time | | 2.7 to 3.4 | Executor 0.55 to 0.67, lanes 0.53 to 0.71, collector 0.4 to 0.6, helpers 0.3, front end 0.3 to 0.4, all with system time |
| Sending: transport thread, tunnel and interrupts | | 0.7 to 0.9 | |
| Disk: I/O wait | | 0.1 | 40 MB/s |
| Waiting for the host: steal | | 0.3, 1.0, 2.0, 2.2, 2.3 | Afterwards 0.3 to 2.8, and 2.2 on the load machine |
| Idle | | 1.7 to 3.8 | The lanes wait 0.4 cores for a vCPU |

The executor's samples were 43% its own lane, 22% other lanes that no helper had started, and 11% waking and awaiting helpers. Prefetching was 44% of its own lane, and over half of the others.
The collector ran a major cycle of 1.3 s every 3 to 4 s: ZGC starts a minor one at 95% of the soft limit, which takes 0.7 of the margin's 1.25 GiB.

## The fifth table

On "Record each second's p99 with retries on five replicas", after the changes for speed, on a Zen 4. Four runs offered 600,000 commands/s. In each, one voter was killed at the peak and started 10 s later. `bench` had `-Xms10g -XX:+AlwaysPreTouch`.
Tokyo's machine was replaced three times for its steal, twice after the first run. **No run met the p99 of 406 ms or the 60 s.**

| Load; the kill | Steal: the voters from Sydney to Sao Paulo; the load machine | Executed per second; refused | p50, p99, ms | Files read, state restored, serving: s after the start | Check |
|---|---|---|---|---|---|
| 140 s; Frankfurt after 40 | 1.2, **3.7**, 0.8, 0.1, 0.2; 0.4 | 517,000; 13.8% | 271, 1,159 | 7.5, 36, 102 (12 after the load) | Clean |
| 130 s; Virginia after 30 | 0.9, 0.4, 0.2, 0.3, 0.4; 1.2 | 596,000; 0.7% | 226, 906 | 7.5, 27, **73** | Clean |
| 130 s; Frankfurt after 30 | 0.2, 1.0, 0.4, **4.3**, 0.2; **4.3** | 570,000; 5.0% | 318, 1,180 | 7.3, 31, 91 (2 after the load) | Incomplete, without a violation: I stopped the voters before Virginia's events were compared |
| 130 s; Tokyo after 30 | 0.3, 1.7, 0.3, 0.1, 0.1; **4.0** | 600,000; none | 249, 1,146 | 8.2, 40, 167 (77 after the load) | Clean |

In the first and third run, the voter with the most steal fell behind from the start, so the kill left three healthy ones. In the last, Tokyo lost 2.2 to 3.5 cores during its catch-up, filled its backlog and fetched a checkpoint.
There the generator was up to 400 ms late, and the worst seconds came before the kill. From the kill on, the median second of each ten had a p99 of 282 to 448 ms.
The table below is the second run, with 78,028,407 commands checked. Sydney's feed ran out of disk space for its last 11 s.

| Job or phase | Limit, and how it is counted | Measured | Why the last were last |
|---|---|---|---|
| **Command, ms: typical, slowest 1%** | | | |
| Client, network, front end | 2: the round trip to the voter | 12, from the medians | |
| Admission and batching | 0 | 2.7, 412 | While Virginia started, the slowest of the other four limited the rate. All refusals came in those 20 s |
| Both syncs | 1 | 1.8, 3.8 | |
| Quorum | 115 to 200, by region; up to 250 while Virginia is down | 202, 234 | |
| Announcements and dependencies | 0 in the three far regions | 1.1, 3.5 | |
| Executor's queue | 0 | 2.7, 200 | Sydney, whose typical command waited 78 ms. Frankfurt's slowest waited 0.6 |
| Execution | 0.2, as above | 4.4, 156 | The same; Sydney's executor was 83% busy, and its host withheld 1.1 cores during the restart |
| **At the client: p50, p99** | **203** | **226, 906**; the best second had a p99 of 217 | The median second of each ten had 225 to 823 |
| **Executed per second** | 2,000,000, as above | **596,000**, with 0.7% refused | The executor takes 1.1 to 1.4 µs per command, and its lanes 1.4 to 1.8 |
| **Machines, s: half, last** | | | |
| Loading 100,000,000 carts, on an earlier commit | 50, as above | 288 | One executor thread, 90 to 97% busy |
| Restart of all five, idle: files read | 3, as above | 5.0, 6.5 | |
| The same: state restored | 5 more, as above | 19, 21 | Sydney, which had the largest files. In other runs, Virginia's restore once took 44 and once 72 s |
| **Virginia's restart, s after its start** | | | |
| Files read | 5, as above | 7.5 | 3 s precede the first read |
| State restored | 5 more | 27 | The restore's threads got 2.1 to 4.5 cores, beside the pulls, the compiler and the heap's growth |
| Serving | 26, as above | **73** | The backlog of 39 s shrank by 0.8 s per second. The executor was 93% busy, with 2.8 cores idle |
| **Cores of 8 per voter before the kill, range** | | | |
| Computing: user time | | 3.0 to 3.7 | Executor 0.66 to 0.83, lanes 0.8 to 1.1, helpers 0.3 to 0.4, collector 0.3 to 0.4, front end 0.15 to 0.33, all with system time |
| Sending: transport thread, tunnel and interrupts | | 0.9 to 1.0 | |
| Disk: I/O wait | | 0.1 | 65 MB/s |
| Waiting for the host: steal | | 0.2 to 0.8 | |
| Idle | | 2.6 to 3.5 | The lanes wait 0.1 to 0.3 cores for a vCPU |

The RSS was 14.2 to 14.6 GiB before the kill, and reached 16.3 to 16.9.

### What stands in the way at 0.6.0

- **The executor's headroom, for both targets.** It is two thirds busy or more at the peak, so a host that withholds one core causes a queue, and admission then delays all regions.
- **A backlog executes at only 1.8 times the peak,** 0.9 µs per command, without any steal. After a restore in 27 s, the 60 s need 2.1 times. The executor also ran a quarter of the time in lanes that no helper had started, in the fourth table's catch-up. More helpers in a backlog were not tried.
- **The restore takes three times its limit when idle, and four times under load.** On the quieter hosts, an idle one took 12 to 15 s, against 14 to 17 s in the fourth table.
- **The hosts.** Only one of five runs had no machine with over 2 cores of steal. Dedicated machines were not measured.
