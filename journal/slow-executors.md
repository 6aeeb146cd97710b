# Executors that are slow, or stall for long

## Problem

On hosts with steal, `platform` refused up to 7% of a load that the executors could carry. Two causes were suspected: a slow voter sets the rate of all, and a stall becomes an overload that sustains itself.

`LatencySimulation` can now give a minority its own bottleneck. The first suspicion holds only beside busy peers. A replica is an outlier from 50 ms plus four times a quorum's delay, so with idle
peers it is ignored at once. Each row has two seeds of 20 s at 2,000 commands/s, before any change; the latencies are p50, p99 and the slowest, in ms.

| Three executors at 59% load, and | Refused | Other regions | All regions |
|---|---|---|---|
| No slow one | None | 205, 218, 228 | The same |
| Two with 90% of the needed capacity | None | 206, 219, 267 | 210, 408, 595 |
| Two with 50% | None | 206, 219, 260 | 210, 308, 669 |
| Two that stall for up to 1 s every 3 s | None | 206, 223, 263 | 208, 367, 524 |

With a delay of 100 ms at a quorum, the bound is 450 ms, and an executor just below it throttled everybody. When all hosts stall independently, one nearly always did.

## Options

The commit "Experiment: vary how the executors' delays count for admission" has them all. Cells have the refused share, then p99 and the slowest in ms, over six seeds. Stalls come every 3 s on average.

| Variant | 80% load, stalls to 0.2 s; two at 100%. Other regions | 59% load, all stall to 1 s | 80% load, all stall to 0.5 s | 120% load |
|---|---|---|---|---|
| Before | 0; 589, 1,362 | 7.2%; 1,879, 3,650 | 1.3%; 1,283, 2,463 | 20.1%; 1,464, 2,454 |
| Only the executors of the fastest quorum count | 0; 480, 742 | 2.5%; 1,666, 3,491 | 0; 997, 2,003 | 19.6%; 1,562, 2,449 |
| **Also the longer wait below** | 0; 480, 742 | 0.3%; 1,477, 2,755 | 0; 997, 1,927 | 19.0%; 1,902, 3,301 |
| That wait only until the first refusal | | 1.6%; 1,625, 2,959 | | 19.1%; 1,932, 3,317 |
| Both, and `SustainedRate` restored by the weighted delay | No change | No change | No change | No change |
| Also advice to hedge from 190 ms above a quorum's delay | 0; 481, 771 | 1.4%; 1,583, 2,539 | 0.7%; 1,202, 2,182 | 19.2%; 1,901, 3,301 |

**Wrong guess:** that earlier hedges would help the slow voter's own clients. They mostly reach a replica that stalls next, and add load.
A bound for outliers from the weighted delays changed nothing beside one saturated disk, and was dropped.

## The wait before a refusal

A new command was refused after 1 s less the cluster's longest queueing delay. So when a quorum's executor was 1 s behind, every command that waited at all was refused, and the
shedding slowed the return of the headroom tenfold. But a command needs only its own replica's executor. A peer's now counts with its weight of a quarter,
except with slow syncs or in a storm.

## Cost

A lasting overload has a p99 that is 440 ms higher. Admission no longer waits for the two slowest executors, so in a lasting overload they can fall behind until it ends:
with two that were 7% slower, 19.7% instead of 21.1% were refused, and the p99 was 2,049 instead of 1,376 ms (three seeds, with the wait of the fourth row).
They keep voting while their instance stores have room, and then catch up from a snapshot, as an outlier always has.

## What stands in the way

On processes, a tester (a model) saw about 75% refusals beside two slow executors and one killed replica; that was not compared with the earlier rule. In simulation:

With one replica down and two slow executors, 5% were refused before and after, although two executors were fast enough. That was [fixed later](lagging-voter-causes-refusals.md).

**Tests.** `AdmissionTest.refusesOnlyForTheExecutorsOfAQuorum`, and in `OverloadSimulationTest` `longStallsOfAllExecutorsCauseNoLastingOverload` and `twoExecutorsBelowTheLoadDelayNoOtherRegion`.
None of this was measured on processes.

## The latency without Virginia

In one run of `platform-kill-one`, each second's p99 was 215 ms before the kill, 337 ms while Virginia was down, and 306 to 311 ms after its restart. The last two are those of Virginia's clients.

Their nearest replica is Frankfurt, 90 ms away. A command on the hot event waits there until Sao Paulo's concurrent instance is known to be committed. Without Virginia, the third vote for that comes soonest
from Tokyo: 125 + 112.5 ms. The limit is thus 327.5 ms, and 337 is 10 ms above it, as 215 is 12 ms above 203. Through Tokyo or Sao Paulo it is over 360 ms.

After the restart, Virginia voted again, and the other regions were back at about 220 ms. But its execution was still 18 s behind at the end of the run, so its clients stayed at Frankfurt: 90 + 218 ms.
Only a faster catch-up shortens that phase.
