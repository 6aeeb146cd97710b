# Reads filled the deduplication table

**Found by** a developer (a model), as a lead; reproduced on a process.

**Symptom.** One client read a cart of 256 items in a loop. On a heap of 400 MiB, the table was full after 18,000 reads, and 1,165 of 1,495 holds in another event were refused. A token with the scope `read` suffices.

**Cause.** Each result stays for the retry window, and can have 4 KB. The table had one limit, at which the log refuses every command.

| Option | Verdict |
|---|---|
| Store no results of reads | A retried read would get another result, a snapshot's content would depend on the cluster version, and extensions of large carts would still fill it. |
| Refuse reads from some size on | An ordinary peak can fill most of the table, and would lose all its reads. |
| A fixed rate | Would also bind while the table is empty. |
| **A quota in the last quarter** | Chosen. |

**Fix.** From 3/4 of the room that the catalog leaves, `TableQuota` admits reads and large carts at half of the free memory per retry window, plus a quarter of what other commands add.
So the table approaches its limit without reaching it, even if the estimates are too low. Purchases, releases and refunds are exempt, since each succeeds once per cart.
In the same run, all 1,457 holds succeeded, and the table ended at 57 of 65 MiB.

**Cost.** One clock read per batch. In a table that is over 3/4 full, reads beyond a fifth of the commands can get `OVERLOADED`. Writes to small carts still fill it, at the [documented rate](../docs/sizing.md#heap).

**Why the checkers missed it.** Their loads have one client, for which a refusal is a valid answer, and small results.

**Tests.** `AccountedLogTest.aFloodOfLargeResultsLeavesRoomInTheTable` and `aNearlyFullTableAdmitsOneReadOfNumberedSeatsPerFourWrites`.

## A full catalog refused an expired request ID

Also a lead, and reproduced once the margin for retries was used up. A command that does not fit is only looked up in the table, where an expired ID has no entry. So its caller got `OVERLOADED` for as long as the catalog was full, instead of `REQUEST_EXPIRED`.

An ID that has expired at the executed watermark can allocate nothing, so it now reaches the log without a reservation. A local answer would not do, since only the log records which IDs must stay expired after a rewind.

**Test.** `AccountedLogTest.anExpiredRequestIdReachesTheLogWhateverItsCommandWouldAllocate`.
