# When the client retries

The timeouts and the retry budget here were replaced by [hedging and credits](hedging.md).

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

## The burst after a silence

On 8-core replicas at 400,000/s, each silent failure ended with 10,000 to 17,000 refusals in its region. One machine shows
the same with `-XX:ActiveProcessorCount=8` and `bench --scenario pause`. There were two causes.

1. **The burst.** At the first silence timeout the client retried all 90,000 outstanding commands. The next replica's window
   was about 105,000, of which two regions' new commands need 40,000.
2. **The budget.** Any refused attempt after the first was charged, so 1,000 refused failovers emptied it, and the first
   refusal of each new command was final.

The burst also hit a healthy region, which the runs between machines had not shown. Frankfurt's client retried the refusals of its
own replica at the nearest other one, the paused Virginia, and waited a silence timeout there.

| Option | Verdict |
|---|---|
| Only correct the budget | Leaves the healthy region's refusals, and their retries at the silent replica. Not measured alone. |
| A larger window while a peer is suspected | Admits more just when capacity is lowest, and misses a replica that only its clients cannot reach. Not built. |
| Divide the burst among all replicas | Still a burst, and most of it goes to distant replicas. Not built. |
| A limit on the retries per tick | No number suits both one large client and 10,000 small ones. Not built. |
| **Each attempt waits for its own silence timeout, and only a repeated `OVERLOADED` is charged** | On main. Retries arrive at the rate of the first attempts, for any number of clients. |

| One run each | Refused | Retried in Frankfurt | Slowest in Virginia, ms | In other regions, ms |
|---|---|---|---|---|
| Before (b657413) | 13,462 | 8,851 | 1,839 | 1,694 |
| After | 0 | 0 | 1,514 | 454 |

No command was refused even once in the other regions, so the pacing probably accounts for the whole gain. The corrected budget
is for a broken stream, whose commands still move at once, and for smaller windows. `FailoverTest` has a test for each change.

The price is that a command sent just before the suspicion waits a whole silence timeout, where it was retried almost at once.
The bound of 4.65 s is unchanged, since it already assumed a full timeout at each replica.

Two scenarios then missed a limit, in one run each while other jobs shared the machine (load average 25 to 38). Neither run has a
comparison with the earlier client under that load.

- `recovery-storm-acknowledged`: the slowest answer took 5.5 s. Its retries follow a broken stream, so they are not paced.
- `overload`: the slowest refusal took 2.7 s. Its eager retries bypass the budget. The execution lag passed 2.5 s, at which a replica
  without commands of its own answers `NO_QUORUM`, and 365,015 commands ended so. That answer was retried however late it came. It now
  has the time limit of the `OVERLOADED` before it. Whether that was the cause is not measured.
