# Figures from separate machines

These runs used releases 0.2.0 to 0.4.0 and numbered seats. [Their history](separate-machines.md) is separate.

## Method

Five replicas and `bench` each had a virtual machine with 8 AMD EPYC cores and 32 GiB, with TLS and default JVM options. The network added the
[five-region round trips](../docs/cli.md) and the packet loss between replicas, at an MTU of 1500. Clients had no added
delay to any replica. Each run of the reference workload had a new cluster:

```sh
seatlog status --config cluster.toml --wait 60s
seatlog bench --config cluster.toml --allow-inventory-changes --rate 400000 --duration 60s
```

The machines share their hosts, and a tunnel process on each carries all its traffic. Processors differ by up to a factor of 2.
*Steal* is the mean number of cores that the host withheld from the worst replica.
Every check on this page was [clean](../docs/checker.md) unless stated.

## Packet loss

At 400,000 commands/s, 1% loss on every link has no cost that these machines can resolve. On each of two groups of machines, 60 s runs
alternated between 0% and 1%, in the order of the rows. The median p99 was 238 ms without loss and 232 ms with it. Every command executed.

| Group | Steal at 0%, 1% | p50, ms | p99, ms | p99.9, ms | Maximum, ms |
|---|---|---|---|---|---|
| A | 1.0, 0.8 | 208, 209 | 244, 243 | 304, 317 | 355, 365 |
| A | 0.3, 0.1 | 206, 205 | 231, 222 | 248, 249 | 296, 291 |
| A | 0.8, 1.1 | 204, 204 | 218, 229 | 268, 247 | 343, 311 |
| B | 0.7, 1.3 | 207, 207 | 287, 240 | 439, 285 | 574, 338 |
| B | 0.8, 1.0 | 207, 208 | 234, 234 | 282, 266 | 383, 320 |
| B | 1.3, 0.5 | 206, 205 | 243, 230 | 267, 279 | 316, 373 |

Single runs without such a control vary more. The first four at 1% each had different machines. In the run with a p99 of 305 ms, Sydney had
the highest steal, and the other regions' p99 was at most 257 ms. In the one with 528 ms, Virginia and Frankfurt had the highest steal and all
answers above 350 ms, while the execution lag stayed below 250 ms. Steal alone does not predict the p99.

| Loss on every link | Steal | p50, ms | p99, ms | p99.9, ms | Maximum, ms |
|---|---|---|---|---|---|
| 0.1% | 0.2 | 208 | 226 | 248 | 276 |
| 1% | 0.8 | 209 | 228 | 252 | 296 |
| 1% | 0.5 | 209 | 229 | 266 | 296 |
| 1% | 1.6 | 214 | 305 | 354 | 437 |
| 1% | 1.4 | 214 | 528 | 655 | 732 |
| 1%, again on the previous row's machines | 0.7 | 206 | 226 | 273 | 423 |
| 1%, on those machines with CUBIC | 0.9 | 206 | 226 | 237 | 305 |
| 1%, release 0.2.0 | 2.5 | | 294 | | |
| 1%, with 10 ms of jitter and 2% reordering | 0.3 | 215 | 238 | 274 | 320 |
| 5% | 1.1 | 212 | 243 | 306 | 349 |

The machines' TCP used BBR, which throttles a connection for 200 ms as often as every 10 s. That delays a busy client connection.
With `net.ipv4.tcp_congestion_control=cubic`, one run at 1,000,000/s had a p99 of 243 ms, and three with BBR on the
same machines had 266 to 324.

## Cores

For 60 s with 1% loss. `taskset` restricted the replica, but not the tunnel. A row is one run unless it has several values.

| Cores | Commands/s | Unmeasured load before, s | Steal | p99, ms | Refused | Cores used |
|---|---|---|---|---|---|---|
| 2 | 400,000 | 15 | 1.1 | 515 | 0.01%, in the fifth second | 1.4-1.7 |
| 2 | **600,000** | 35 | 0.5 | 284 | 0 | 1.6-1.7 |
| 2 | 700,000 | 15 | 0.4 | 729 | 0.8%, in the first 6 s | 1.6-1.8 |
| 4 | 1,000,000 | 0 | 0.6 | 267 | 0.03%, in the first second | 2.0-2.3 |
| 4 | 1,200,000 | 0 | 0.4 | 338 | 0.2%, in the first second | 2.2-2.8 |
| 4 | **1,500,000** | 5 | 1.0 | 395 | 0 | 2.6-2.8 |
| 8 | 1,000,000, for 75 s | 0 | 0.1, 0.1, 0.2, 0.3, 0.6, 0.8, 0.9, 0.9, 0.9, 1.4 | 231, 266, 247, 241, 346, 255, 265, 298, 326, 407 | 0 | 1.6-2.8 |
| 8 | 1,000,000 | 0 | 0.8 | 268 | 0 | 2.2-2.7 |
| 8 | **1,500,000** | 0 | 0.3 | 313 | 0 | 2.5-3.0 |
| 8 | 1,750,000 | 0 | 0.8 | 1,236 | 2.9% | 2.8-3.2 |
| 8 | 2,000,000 | 0 | 0.7 | 2,896 | 25%, and 774 unknown | 2.9-3.3 |

| Cores | Limit |
|---|---|
| 2 | CPU time. There is no warm-up, so the compiler competes with the first 20 s of load. |
| 4 | The opening second: a step from idle to 1,000,000/s is refused in part. The sustained rate is that of 8 cores. |
| 8 | The thread that sends datagrams, and the tunnel. They average 63% and 76% of a core at 1,750,000/s, and reach 85-99% in a backlog. More cores do not help. |

Every replica executes every command, so more replicas add no throughput either.

These runs used [`--histories 1`](../docs/bench.md), which checks every reply and every final state, but the order on one replica only.
Five histories at 1,000,000/s are 185 MB/s, which saturates the load machine's tunnel. Even the one history had a gap at 1,750,000 and
2,000,000/s, and in the three 75 s runs with a p99 of 231, 346 and 326 ms, where it delivered only 730,000 to 860,000 commands/s.
Those checks are incomplete, without a violation.

## Bytes per command

From the counters of the network interface, with TLS, repair datagrams and headers.

| Traffic | At 400,000/s | At 1,000,000/s |
|---|---|---|
| From the command's replica to each peer | 38 at 1% loss; 41 at 5% | 34 |
| Between regions, over all links | 153 at 1% loss; 166 at 5% | 136 |
| One link, each way | 3.1-3.3 MB/s | 6.8 MB/s |
| From the client | 34 | 32 |
| A replica's data directory, after a full retry window | 0.8-1.5 GB | 1.7-2.1 GB |

## Failures at peak

With a client machine of 4 cores in each region (`bench --region`), at 400,000/s, an MTU of 60,000 and no loss. The host withheld up to 7% of a client's CPU time.

| Measure | ms |
|---|---|
| No fault: p99 of the slowest region, in two runs; and of its first 5 s | 232, 248; 228, 252 |
| Virginia or Sydney paused: slowest answer, with the [TCP settings](../docs/deployment.md) | 443, 456 |
| The same without them | 795, 887 |
| Power loss on Tokyo | 576 |
| Frankfurt and Virginia cut off with their clients, three times: slowest answer elsewhere, at the cut | 894 |
| The same: slowest answer in any region after the heal | 716 |

Release 0.3.0 at 400,000/s with 1% loss, one measurement per figure; a reboot now also [costs a rejoin](../docs/operations.md). Times to serve count from the end of the fault, or from the start of the process.

| Fault | Serves again after, s | Slowest answer, s | Refused |
|---|---|---|---|
| One paused for 10 s: Sydney, Frankfurt, Sao Paulo | 3.3, 3.5, 3.8 | 1.6; 0.45 in other regions | 0 |
| Frankfurt down for 30 s, so that it needs a snapshot | 28 | 0.7 | 0 |
| Sao Paulo down for 5 minutes, with jitter and reordering | 23 | 0.7 | 0 |
| Frankfurt and Virginia partitioned for 10 s | 5.3, 5.2 | 1.7; 1.0 in other regions | 0 |
| Power loss on Tokyo and Sao Paulo for 10 s | 11, 14 | 1.6; 1.1 in other regions | 0 |
| Power loss on all five for 10 s | 6.5 for four; 33 for the last, with a steal of 3.0 | 10.02, with the client's timeout of 10 s | 6,000,000, and 880,000 unknown |
| At 1,000,000/s: power loss on Frankfurt for 10 s, so that it needs a snapshot | 53 | 1.7; 0.9 in other regions | 0 |

The last four faults began after a full retry window of load. A power loss drops unsynced writes; on one or two replicas it also
silences the machine. The run at 1,000,000/s used `--histories 1`, and RSS reached 4.8 GiB on two replicas.

The load machine had a steal of at most 0.5 in those runs. With a steal of 2.7 it could not carry the load even before the fault: answers took
10 s, and the check was incomplete. Another run of the partition on that machine had answers of 2.3 s before the fault and 3.9 s after it.

The next rows are from release 0.2.0, whose heap grew on demand, and whose client did not [spread its retries](../docs/client.md)
after a silent failure. The first two also had 10 ms of jitter and 2% reordering.

| Fault | Serves again after, s | Slowest answer, s | Refused |
|---|---|---|---|
| Two replicas killed | not restarted | 0.9 | 0 |
| Power loss on two for 30 s, so that both need a snapshot | 24, 33 | 2.9 | 71,000 |
| A wiped disk | 19 | 0.8 | 0 |
| A new machine with an empty disk, while another replica is down | 39 | 1.1 | 0 |

To check a restart of all replicas, set [`startup_history`](../docs/configuration.md).

## Slow disks

If every quorum has a disk with slow fsyncs, a command takes up to eight of them, and more after a crash. The timeouts adapt to fsyncs of up to 10 s. These
are single runs of five processes on a busy machine, with the five-region delays and the same `disk_delay` everywhere:

| Delay per fsync | Commands/s | Median, s | Slowest, s | Refused |
|---|---|---|---|---|
| 450 ms | 100 | 1.7 | 3.8 | None |
| 700 ms | 4 | 3.1 | 4.2 | A few in the first 3 s |
| 2 s | 4 | 9.3 | 10.3 | Most in the first 10 s, then none |

The rest of this section is about bandwidth.
At 400,000/s with 1% loss, one run per row. After a full retry window of load, reads and writes were each capped for 60 s. The log
alone needs about 13 MiB/s. Frankfurt lost power 30 s into the cap, and restarted 10 s later. It served again after 29 to 53 s,
of which 20 s were under the cap. RSS stayed below 2.9 GiB.

| Cap | Steal | Slowest answer, s | Refused | Largest data directory, GB |
|---|---|---|---|---|
| Frankfurt at 18 MiB/s | 1.4 | 1.7; 0.8 in other regions | 0 | 1.1 until the power loss |
| All five at 18 MiB/s | 1.4 | 2.4; 1.2 in other regions | 4,100, just after the power loss | 1.8 |
| All five at 10 MiB/s | 1.5 | 3.0; 2.8 in other regions | 7,700,000 | 1.7 |
| All five at 10 MiB/s | 0.7 | 3.1; 3.7 in other regions | 7,500,000 | 1.6 |
| All five at 3.25 MiB/s | 1.1 | 5.0; 10.0 in other regions | 20,300,000, and 244 unknown | 1.1 |
| All five at 3.25 MiB/s | 0.8 | 7.9; 10.0 in other regions | 20,500,000, and 877 unknown | 1.1 |
| All five at 3.25 MiB/s | 0.4 | 7.9; 9.0 in other regions | 20,400,000 | 1.1 |

The disks carry about 270,000 commands/s at 10 MiB/s and 70,000 at 3.25 MiB/s, and the rest is refused. At that quarter of the log's need,
answers miss the [5 s bound](../docs/promises.md) twice. After the cap begins, they take up to 8.1 s, for 3 to 4 s. After the power loss, they take up to the
client's timeout of 10 s, for 7 s.

The second miss follows the throughput after the power loss. That was 35,000 to 45,000/s in these runs, whose cap began 68 to 69 s into the load.
With the cap about 3 s earlier, two runs on other machines had 63,000/s, answers within 6.9 s and no unknown outcome.
[On one machine](congested-disk.md#a-disk-that-is-slower-than-the-log) at a quarter of the need, the slowest answer took 3.9 to 6.4 s
in three runs, and no outcome was unknown.

## Upgrade

Five replicas of 0.3.0 on one machine were killed after 1,250,000 commands, and restarted on this release. Backups from before and after
had the same 220,469 sold seats and owners.

## Slow links

At any load, provide at least 1 MB/s into each replica from all its peers together. Even 50 commands/s take up to 300 KB/s,
and slower paths [stay congested](slow-links-stay-congested.md) after an overload. These are single runs of five processes on 16 cores,
with the five-region delays, an [emulated](../docs/transport.md) limit, and 10,000 commands/s for 3 s:

| Into each replica | Slowest answer, s | All five serve again after the load, s |
|---|---|---|
| 1 MB/s | 2.4 | 3 |
| 700 KB/s | 6.8 | 5 |
| 500 KB/s | 9.5, as `OUTCOME_UNKNOWN` | 10 |
| 400 KB/s | The same | 13 |
| 280 KB/s | The same | Over 35 |

A higher load needs more: 1 MB/s just carries this one.
