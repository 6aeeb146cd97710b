# Who recovers while voters are catching up

## Problem

Between machines, the decided watermark once stood still for 3 s. Two replicas were catching up, and all peers suspected a third
for 20 to 120 ms ([catch-up.md](catch-up.md#the-rate-of-bulk)). A scripted cluster with the same faults stalled for 2,955 ms:

| Time, ms | Event |
|---|---|
| 0 | R2 and R3 vote, but wait for a snapshot. R1's messages are lost for 200 ms. |
| 480 | R2 starts a ballot on R1's timestamps from 8 s ago. |
| 1,320 and 2,080 | R3 and then R2 start higher ballots on the same range. |
| 2,960 | R0 starts the first ballot that can succeed. |

- A replica that is catching up reports every prefix as stuck. With two of them, one more report makes a quorum.
- They were the first candidates in index order.
- A ballot starts at the end of its owner's prefix. The healthy replicas had truncated that, so they could not answer.
- They still counted each such Recover as an active rival, and backed off for 0.7 to 1.05 s.

The original run has no trace of its ballots, so this is a cause of the same stall under the same faults, not proof about that run.

## Options

1. **Candidates that trail come last.** A candidate trails if its prefix of the coordinator is over 1 s behind another candidate's.
2. **No ballot that a quorum cannot answer,** judging by the truncation points in the peers' heartbeats.

The table has the longest lag of a healthy replica's decided watermark, in ms of virtual time with the five regions' delays. Each cell
is the worst of 18 cases: six pairs of laggards, with each other replica as the faulty one. The laggards never finish, and each case
is observed for 5 or 6 s.

| Fault | The laggards need | No laggards | Before | Only 1 | Only 2 | **Both** |
|---|---|---|---|---|---|---|
| Silent for 200 ms, lookahead on | a snapshot | 405 | 2,955 | 405 | 405 | 405 |
| The same, lookahead off | a snapshot | 1,155 | 4,195 | 995 | 1,515 | 995 |
| Crash, lookahead off | a snapshot | 1,075 | over 6,000 | 1,075 | 1,595 | 1,075 |
| Crash, lookahead off | pulls | 1,075 | 1,355 | 1,075 | 1,355 | 1,075 |
| Crash, and every Recover is lost for 1 s | a snapshot | 1,875 | 4,395 | 4,995 | 1,955 | 1,875 |

The first rule alone looked sufficient until the last row was added: once a recovery takes longer than the candidates' turns, the
laggards get theirs. The second rule alone leaves the healthy replicas waiting for the laggards' turns.
`RecoveryDuringCatchUpTest` has a case of the first, fourth and fifth rows.

Rejected by reasoning:

- **Laggards never recover.** A peer may report a longer prefix and never deliver it, and then only those that trail can act.
- **Their reports of stuck prefixes do not count.** With two laggards and a dead coordinator, two reporters remain, which is no quorum.
