# After a power loss, all replicas waited for one long log

**Found by** a developer (a model), in [the runs at full size](whole-target.md#the-whole-target-on-the-final-code). Two laggards took the outage from 36 to 199 s.

**Cause.** A log beyond the instance store's limit was [executed and saved as a checkpoint](log-replay-exhausts-heap.md) before the ports opened. Without markers, a rejoin needs every replica.
The simulator missed it, since a start takes no virtual time there.

| Option | Verdict |
|---|---|
| Answer only the rejoin's probes from the log | Not enough. The others also need its votes in the unanimous ballot, and so its open instances. |
| Discard the backlog, and fetch a peer's checkpoint | If every log is long, no peer has the state. |
| A second protocol instance beside the execution | Two writers of one log. |
| **Drop decided instances, and let the executor read them from the log** | Chosen. For the protocol, that is a replica whose restore is slow. |

**Fix.** Once the replay exceeds the limit, `ReplayLimit` truncates the store as a running replica does: only decided instances, at least 2.5 s below the first undecided one, and before the stored time and any seal.
The replica then starts and votes. Its executor restores the checkpoint, reads the dropped range from the disk (`LoggedInstances`), and continues with the store.
The log cannot be truncated meanwhile, since every checkpoint, also a peer's, waits for the executor. No format or message changes.

A laggard logs old instances after new ones, so one pass could need a second store's memory. A pass therefore keeps an eighth of that limit, and leaves later timestamps to the next.

**On processes,** one of three replicas had a long log, a heap of 400 MiB and an interpreted inventory. The load average was above 120, and the logs differed between the two runs.

| After the power loss | The other two served | The laggard served |
|---|---|---|
| Before | 93 s | 123 s |
| After | 30 s, which was their own start and replay | 224 s |

It was not repeated at full size.

**Cost.** The laggard executes beside the live traffic, and can use that eighth beyond its budget. It saves no checkpoint before it has finished, so a crash repeats the work. A stop waits for the current step.

A log of two epochs, and a change of epoch during that execution, were [fixed later](epoch-waits-for-executor.md).

**Tests.** `LongLogStartTest.peersServeBeforeTheLogHasExecuted` hangs in the start without the fix. `LoggedInstancesTest` shuffles the log. The simulator's starts use the new path, which a sweep counts as `LONG_LOG`.
