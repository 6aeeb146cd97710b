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
