# When the client retries

##  Problem

A command must execute within 5 s even if the two nearest replicas fail in turn. A healthy replica can take 800 ms, and
a replica without a quorum answers `OUTCOME_UNKNOWN` only after 2.5 s. Retries must not multiply an overload.

## Options

These were rejected by reasoning, without being built:

- **Retry only on an answer or a broken stream.** A paused replica gives neither, and two `OUTCOME_UNKNOWN` answers take
  the whole 5 s.
- **Count any answer as a sign of life.** A replica without a quorum refuses new commands promptly while it holds older
  ones. So only executed answers reset the silence timeout.
- **A 1 s timeout per attempt and nothing else.** Once latency passes 1 s under load, every command is sent twice. So
  the 1 s timeout applies only to a replica that executes nothing. The timeout per attempt is 1.8 s, and is suspended
  while the replica answers `OVERLOADED`.
- **Charge every retry to a budget.** One overloaded replica could then not shed its load to four idle ones. So only a
  retry that is refused again is charged.

## Measurements

Default options, three scripted replicas with emulated round trips of 0, 200 and 250 ms, each answering after 800 ms;
500 commands at 100/s, with the fault after 1 s. One run each. Every command ended as `OK`.

| Fault | Longest latency, ms | Most attempts | Requests sent |
|---|---|---|---|
| None | 842 | 1 | 500 |
| The first two closed | 1981 | 3 | 577 |
| The first paused | 2834 | 2 | 674 |
| The first two paused together | 4067 | 3 | 968 |
| The first two paused 1.5 s apart | 4079 | 3 | 968 |
| The first two answer `OUTCOME_UNKNOWN` after 2.5 s | 4077 | 3 | 971 |
| The same for half of the commands, executing the rest | 4088 | 3 | 761 |

The calculated worst case is 1.8 + 1.8 + 0.25 + 0.8 = 4.65 s. `FailoverTest` checks the budget: 10,000 commands to a
cluster that refuses everything cause at most 15,000 requests, and the test fails with the budget removed.

## Attempts after a failover

In one `recovery-storm-acknowledged` run, 11,752 commands ended as unknown after 10 s, although the cluster was idle from
the sixth second. Their first attempt had died with its replica, and the survivors had refused the other five as overloaded.

| Option | Verdict |
|---|---|
| A higher default for `maxAttempts` | A cut-off client would take 10 s instead of about 2 s to report `NO_QUORUM`. |
| Spread the remaining attempts over the remaining time | Up to 1.8 s between attempts, which misses the 5 s bound. |
| `OVERLOADED` does not count while an attempt is unresolved | Built. It broke the documented bound that users set, and a test caught that. |
| **A separate default of 30 for unresolved commands** | On main. Such commands are few in a plain overload, and their backoff stops at 400 ms. |

Copying the batch limit into the warm-up was tried in the same round. The storm was decided in 1.6 s, within the earlier
range of 1.4 to 1.9 s, and the RSS rose to 4 GiB, so it was reverted.
