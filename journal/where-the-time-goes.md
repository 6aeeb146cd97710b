# Where the time goes

## Questions for separate machines

1. With 500 million seats and each voter on its own machine, what limits 600,000 commands/s, and in which phase do the typical and the slowest commands wait?
   One machine with 32 cores [could not tell](full-size-runs.md) the voters' limits from their competition for its cores. This takes five voters and one load machine.

## Method

Five voters and one load machine each had a virtual machine with 8 vCPUs of an AMD EPYC (Zen 4) and 32 GiB, with TLS and the five-region round trips. The load machine had no added delay to any voter.
Each figure is one run of `bench --workload platform --events 250000 --histories 1`, and every check was clean and complete.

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

## Procedure

1. Run `seatlog configure` with the five addresses, and set `catalog_seats = 500300000` and `startup_history = "on"`. Set the round trips between the regions, and `net.ipv4.tcp_congestion_control=cubic`.
2. On each voter, run `init`, then `server` with `-Xmx20g`. A data directory needs 15 GB. Start readers now, a few seconds apart, so that they follow the import instead of downloading 4.5 GB each.
3. On the load machine, with `-Xmx18g`: `seatlog bench --config cluster.toml --allow-inventory-changes --workload platform --events 250000 --load-only`. That takes five minutes.
4. To repeat runs, **stop all five**, and then copy each data directory. Before a later run, stop all five, put the copies back and delete the position markers.
5. After `seatlog status --wait 3m`, repeat step 3 with `--duration 120s --histories 1 --json` instead of `--load-only`. For readers, add `--read-rate 5000 --reader-addresses HOST,...`, and run `bin/load-readers`.
   The check ends about 80 s after the load, with up to 2 GB of temporary files.

Pitfalls:

- Copies of running voters, even idle ones, are rolled back against each other, and four of five then rightly refuse to vote. So does a new cluster that meets a running voter with the same `cluster_id`.
- Record the steal of every machine. It was under 0.1 cores in a probe, and 4.3 on the same machine half an hour later.
- These hosts back memory at the first touch and take freed memory back. `-XX:+AlwaysPreTouch` adds 30 to 100 s to a start. The runs above used it on the voters, except for the restart in the first table.
- The first allocation sample of each thread in a flight recording carries all that the thread has ever allocated. That made the feed's index look like 58% of the allocation.
