# A quorum with a lagging executor throttles retries

**Status: fixed.** `LaggingQuorumTest` has the case, and its control with five connected replicas.

**Symptom.** One `soak` run of release 0.4.0 had answers of 6.7 s, when a partition left a quorum with a replica that was catching up. Two runs at 400,000 commands/s on 12 cores looked for it, and both checks were clean, with no unknown outcome.

| Faults | Slowest answer |
|---|---|
| Those of `soak` from 1,065 to 1,300 s: two partitions, two kills of two replicas, a wipe and a cut. Each laggard had caught up before the next fault | 2.4 s. 0.46% were refused, mostly beside the catch-ups, and the RSS was at most 2,940 MiB |
| Sydney and Sao Paulo are down for 10 s. Tokyo and Frankfurt are cut off 11 s after that restart | **5.7 s** |

The whole `soak` takes 30 minutes, and did not run. A second partition in the last run had answers of 7.2 s, but no quorum: a wiped replica did not vote yet.

**Cause.** The two laggards voted in time, and Virginia's execution lag stayed at 0.1 s. But their executors reported delays of 1 to 5 s. Beside three current replicas, such a delay counts as a fault; in the only quorum, it counts as overload.
Virginia's rate limit thus fell from 700,000 to its floor of 384 commands/s, until the backlogs had executed 4 s later. New commands were refused, which is allowed.
Retries have the same limit, and only a retry can settle a command that was in flight at the replicas that were cut off.

The [earlier guess](full-size-runs.md#the-second-rebuild), that the laggard dropped messages, was a fault too, but not the only one.

| Option | Verdict |
|---|---|
| Ignore a peer's executor while the own one is current | A fast replica would then overload the four others without any limit |
| A laggard omits its executor's delay from its heartbeats until it has served once | Not built. It catches up more slowly, and stops voting once its store is full. That needs runs on processes |
| A separate limit for the retries that may have executed | Not built in general, since the storms' scenarios depend on the present limit |
| **The same, only while a peer's executor is over 1 s behind and nothing else is late** | Chosen. Those retries then get the full headroom, and are bounded by what was in flight. Requests whose IDs are later than its start are refused meanwhile, so that an overload cannot use the exemption |

A review found that the first version refused every unmarked retry, which all clients but the Java streams send. An ID from before the exemption now counts as unresolved.
That second version took 8.6 s at 20 times the capacity: the first executor to end its backlog took the others for laggards, and admitted the next backlog. A replica whose own delay has exceeded 0.5 s now has no exemption for 5 s.

**Result.** One run of the second row's faults on 12 cores, with the first version, had a slowest answer of 1.5 s, and a clean check. New commands were still refused while the laggards executed their backlog: 1.7 million in 8 s. That was [fixed later](lagging-voter-causes-refusals.md).
