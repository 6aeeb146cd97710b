# Closing each burst with a repair

## Problem

With 1% and 5% packet loss, the p99 was 221 and 219 ms, and that of 0.4.0 213 and 216 ms. Without loss the two were equal.

The guess was the [longer turns of the near regions](turns-with-slack.md). The cause was older: since [turns of 4 ms](critical-path-turns.md), a link carries one burst of seven datagrams
per turn, and a vote by itself. Repair symbols were sent by count, one per eight datagrams at 1% loss, wherever in a burst that fell. A datagram that was lost after the last repair, or a lost vote,
therefore waited for the next turn. A commit needs about eight datagrams on its critical path, so 8% of all commits waited. 0.4.0 sent small batches all the time, and the next repair was never far.

## Design

While the smoothed loss of a `CONSENSUS` stream exceeds 0.05%:

- The repairs that a burst earns wait for its end, where they cover all of it.
- A burst that has earned none borrows one, at most every 3 ms.
- A burst of one small symbol gets a repair that covers only itself, and is as small.

The repairs of a silent stream follow every 5 ms instead of 4, so that none is sent just before the next turn. The wire format is unchanged.

## Result

In virtual time (`StreamTest.repairsLossBeforeTheNextTurn`), the delay of a message above that of the link:

| Loss | Version | p97, ms | p99, ms | p99.9, ms | Wire bytes per message byte |
|---|---|---|---|---|---|
| 1% | Before | 2.0 | 4.0 | 4.0 | 1.34 |
| | Closing repairs | 0.1 | 0.1 | 4.0 | 1.35 |
| | **And a tail of 5 ms** | 0.1 | 0.1 | 4.1 | 1.22 |
| 5% | Before | 2.0 | 4.0 | 4.1 | 1.52 |
| | Closing repairs | 0.1 | 2.0 | 4.1 | 1.52 |
| | **And a tail of 5 ms** | 0.1 | 2.1 | 8.1 | 1.42 |

Five replicas at 400,000 commands/s on 12 cores of a busy Intel Xeon, in runs of 8 s. Cells are the median of the seconds' p99, in ms.

| | No loss | 1% | 5% |
|---|---|---|---|
| Before | 211.8, 210.7 | 215.2, 212.7 | 218.0 |
| Closing repairs | 215.8, with a busy compiler | 212.5, 213.8 | 212.4, 212.9 |

On 32 cores of an AMD EPYC, alternating three times. Each run of 8 s starts with the onset of the loss.

| Loss | Version | p99, ms | Median of the seconds' p99, ms |
|---|---|---|---|
| None | Before; now | | 214.7, 214.3, 213.2; 212.6, 212.5, 212.9 |
| 1% | Before | 216.8, 216.8, 216.1 | 215.7, 215.2, 215.2 |
| | Now | 215.0, 213.9, 215.2 | 214.0, 212.9, 213.4 |
| 5% | Before | 219.6, 219.6, 220.3 | 217.1, 216.6, 217.3 |
| | Now | 220.9, 218.2, 218.0 | 215.4, 213.4, 213.8 |

The host withheld more CPU time from the runs before, so the third pair is the fairest.

Alternating with 0.4.0, **the target of no worse a p99 is still missed, by about 1 ms at 1% loss and 3 ms at 5%**:

| Loss | Version | p99, ms | Median of the seconds' p99, ms |
|---|---|---|---|
| None | 0.4.0 | 214.3, 214.8, 214.4 | 210.8, 210.4, 210.2 |
| | Now | 214.3, 214.5, 215.2 | 212.0, 212.1, 211.8 |
| 1% | 0.4.0 | 212.7, 212.1, 213.9 | 211.2, 210.6, 210.6 |
| | Now | 214.7, 214.0, 214.0 | 213.4, 212.7, 213.0 |
| 5% | 0.4.0 | 216.4, 215.4, 214.9 | 211.6, 210.0, 210.8 |
| | Now | 216.8, 218.1, 219.9 | 213.4, 213.2, 214.0 |

Of the steady difference, 1.5 ms exist without loss too: they are the turns. Halving the turns on a lossy link should remove that, for about 15% more CPU time. It was not built.

## What remains, and what failed

- The sender learns of the first loss after one round trip. Until then it repairs as on a clean path, which shows in the p99 of a run of a few seconds. Closing every burst would add 1 to 2% of CPU time, by estimate.
- The first version also closed the bursts of `BULK`, where no latency counts. `WindowLimitTest` then lost two messages in loss bursts of 200 datagrams.
