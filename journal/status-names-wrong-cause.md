# `status` and the log named a wrong cause or state

**Found by** three independent testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| During a dispute, a returning replica reported that its link was too slow. | Any wait of 15 s for a snapshot counted as that. | If no snapshot arrives and a peer reports a dispute, the notice names it. | `DisputeTest.laggardNamesTheDisputeThatWithholdsItsSnapshot` |
| The last logged state of a serving replica was `NO_QUORUM` or `CATCHING_UP`. | No transition into or out of `OVERLOADED` was logged. | Only those between `SERVING` and `OVERLOADED` are omitted. | `StatusPublisherTest` |

**Cost.** None.
