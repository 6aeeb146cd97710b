# A short stall caused seconds of refusals

## Problem

`kill-two` passed on 32 cores, but refused 840,000 to 1,380,000 commands on 12 and 16, from the moment at which the two replicas returned. Release 0.4.0 passed once on 16.
The first guess was that admission followed the slow executors of the returning replicas. It did not: they counted as faulty throughout.
A trace of each replica's admission, five times a second on 12 cores, showed three steps.

| Time, s | At sydney, one of the three healthy replicas |
|---|---|
| 0 | The two connect, and compile on the shared cores. Sao-paulo suspects sydney for 70 ms, and abstains from its timestamps |
| 0 to 1.3 | The three are the only quorum, so sydney's instances can neither commit nor become Nop. They wait for a recovery ballot |
| 1.5 to 2.5 | The executors run the backlog in one step of up to 930 ms. That counts as delay, so the rate limit is 0 |
| 2.7 to 7 | No queue has a delay, but the limit only rises from 55,000 to 200,000/s, against 133,000/s offered plus the retries |

In the last step, the average rate had decayed, and the headroom had fallen to a thousandth. It doubles only once a second while commands are refused, [on purpose](admission-controller.md#wrong-guesses).

## No abstention from a member of the only quorum

Nop needs a quorum of abstentions, and a coordinator never abstains from itself. So where the replicas in contact are exactly a quorum, an abstention from one of them can only block.
Each cell has the refusals of 1,624 simulated commands with two replicas down, and the slowest answer.

| Fault of frankfurt or sydney | Abstaining | **Not abstaining** |
|---|---|---|
| Frankfurt pauses for 150 ms | 40; 1,246 ms | 0; 550 ms |
| For 250 ms | 52; 1,319 ms | 0; 796 ms |
| For 550 ms | 101; 1,609 ms | 0; 1,138 ms |
| Sydney's messages to sao-paulo are lost for 150 ms | 78; 1,490 ms | 5; 1,477 ms |
| For 400 ms | 80; 1,483 ms | 170; 1,923 ms |
| Frankfurt's, for 400 ms | 104; 1,630 ms | 99; 1,600 ms |

The cost is in the fifth row: after a long loss, the abstention had started the ballot sooner.

## Returning to the sustained rate

`SustainedRate` remembers the rate at which no command waited. Once the delay is gone, the average rate continues from three quarters of that. As with TCP's slow-start threshold,
each use halves it, so a cluster whose capacity has fallen overshoots only a few times. Rows have the executed percentage of each second's 3,000 commands, after all simulated executors slowed from 6,000 to 300/s for the steps of one second.

| Second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Before | 0 | 1 | 0 | 2 | 13 | 30 | 65 | 100 |
| With `SustainedRate` | 0 | 1 | 0 | 6 | 100 | 100 | 100 | 100 |

The first version remembered the latest average. A step from idle to 20 times the capacity shows no delay at first, so it restored a rate that had never been carried, and an answer took 5,189 ms.
A rate now counts only if two samples, a second apart, both reach it.

That rate used to be forgotten after 10 s. After a stall of 12 s, the next three seconds then executed 12, 40 and 90%. It is now kept until it is used: 54, 100 and 100%.

`ShortStallTest` covers these changes.

## On processes

With both changes, and with an [executor's delay counting a quarter](executor-stalls.md), `kill-two` passed two of two runs on 12 cores, with slowest answers of 626 and 749 ms.
Before, it had failed both runs on those cores. The three changes were not timed separately there.
