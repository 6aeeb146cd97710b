# The Java client refused its backlog after a short outage

**Found by** an independent tester (a model), as a regression of the refusals [while the own prefix is stuck](long-routes.md). After all links between
replicas had dropped everything for 1.2 to 1.7 s, at 2,000 commands/s, up to 2,793 commands ended as `OVERLOADED`. Before that change, at most 22 were refused.

**Cause.** After the heal, all replicas report `OVERLOADED` until their prefixes are recovered. The client then applied the limits of an overload instead of those
of an outage. The shortage had already lasted 1 s, so it refused every command that was older than 250 ms.

**Fix.** For 2.5 s after a command last found no ready replica, the limits of an outage also apply to `OVERLOADED` (`ShortageDetector`).

**Failed fix.** Keeping those limits only within one shortage. It ends while the backlog is in transit, and the replicas' refusals start a new one.

| Fault, on processes | Refused before | Refused after |
|---|---|---|
| Outage of 1.7 s | 1,981; 2,793; 1,270; 0 | 132; 262; 194 |
| Outage of 1.5 and 1.3 s | 1,594; 0 | 0; 0 |
| Two down, a third paused for 1.7, 1.5, 1.3 and 1.0 s | 0; 231; 0; 0 | 37; 0; 0; 0 |

**Cost.** In an overload right after an outage, a refusal can take 2.5 s instead of 1 s. The recovery of the prefixes still counts towards those 2.5 s,
which probably explains the remaining refusals: all were of the oldest commands. Earlier clients keep their limits.

**Tests.** `CreditsTest.backlogOfAShortOutageWaitsForCredits` and `backlogOfAShortOutageIsRetriedAfterARefusal`.
