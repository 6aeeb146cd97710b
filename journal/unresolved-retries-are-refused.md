# Memory limits refused retries that may have executed

**Found by** a tester (a model), on processes. After a crash, the commands that had been in flight on that replica took up to 9.5 s, or ended as unknown, while new ones executed. A refusal cannot settle such a command.

| Limit | Cause | Fix |
|---|---|---|
| The memory account, under more carts than it admits | New commands took each released byte. A retry was refused at once, even if recovery had executed it | A refused retry is looked up in the table. For 1 s after such a refusal, new commands get only a quarter of the memory in flight |
| The work of blocks and large carts, and the quota for reads | The same, by reading | The lookup, and twice the work or one more burst of the quota |
| A full deduplication table, with a crash just before it: 4,100 unknown outcomes | Retries were admitted only in the state `SERVING` | They wait in admission, where the executor answers them from the table. The others may exceed its limit by 1/32, at half of the usual commands in flight |

A second share of memory for retries was rejected: any caller can mark its commands, and the growth in flight could then exceed the heap. By arithmetic, the margin and the commands in flight add 3/32, below the 1/8 that every replica accepts. The test checks only 1/4, like the others on a table of 200 KB, which grows in coarse steps.

**On processes,** the tester's two scripts then had slowest answers of 2.7 and 3.6 s, and no unknown outcome. An earlier run of the first, on cores that other work saturated, took 6.8 s.

**Cost.** While hedges exceed the memory account, new commands lose up to three quarters of it. In a full table whose margin is used, a marked retry without a stored result is refused after 1.5 s instead of at once.
Callers that repeat refused IDs for over 2.5 s count as such retries, and can use up the margin.

**Tests.** In `AccountedLogTest`, `retryThatHasExecutedNeedsNoMemory`, `newCommandsLeaveTheReleasedMemoryToARefusedRetry` and `blockThatMayHaveExecutedPassesTheBlocksInFlight`.
In `TableLimitTest`, `retriesAreSettledWhileTheTableIsFull` and `retriesCannotOverfillTheTable`. The simulator has no memory account and a table without a limit, and no test had combined either limit with a crash.
