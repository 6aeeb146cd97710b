# One retry delayed its whole submission

**Found by** a model, on processes. At 100,000 holds/s, 0.2% of the request IDs were repeated after 400 ms, and the p99 of all commands rose from 212 to 432 ms.

**Cause.** A request ID that is over 250 ms from cluster time [waits for an echo of a majority](delayed-heartbeats-shorten-holds.md). That was decided per submission,
which is a message of a stream, or the HTTP and unary requests of one turn. Every hedge has such an ID.

**The same mistake elsewhere.** Both queues of admission were first in, first out. A waiting retry thus blocked the hedges of a failover, whose IDs are current, and while
commands were refused, a waiting new command blocked all others.

**Fix.**

- `SubmissionSplitter` also separates the IDs that are not current. It sits below every front end, and no order is promised among commands that are in flight together.
  The test for the wait is unchanged, and is still repeated at each release, so a step of the clock after the split is seen.
- `PacedQueue` keeps them in a second queue with the same tokens. Entries leave in the order of arrival, unless the earlier one waits for the clock.
- While they wait, they [join](joining.md) earlier attempts, as only retries over 1.5 s old did before. A retry of an executed command is answered at once, and is never proposed.
  While commands are refused, most old IDs have only aged in the clients' queues, so those are not watched.
- All groups of a submission are judged by the credits at its arrival, since any credit admits a whole batch.

| Option | Why not |
|---|---|
| No wait at all, which [the promise allows](hold-promise.md) | It shortens holds after a freeze |
| Every wait before the tokens, and none in `Submissions` | Not built: a wrong client clock on a slow route would exceed the queue's 1 s, and start the shedding for all |

**Cost.** A mixed submission is copied once. Each waiting command costs the local executor one more lookup. No format or message changes.

**On processes.** The first case was repeated with all five replicas on six cores. Its limit is a p99 of 300 ms, and it passed once, with 275 ms. Later, at a load average of 50 to 80, it
failed with 896, 652 and 499 ms, and so did its control without retries, with 957 and 322 ms; 0.5.0 had 577 ms. A tester then had 232 ms on 12 cores, and 279 ms for the control. [Three replicas](cost-of-retries.md#on-processes) show the gain.

At 20,000 holds/s with 0.5% of retries, 8 s gave 381 ms, against 398 for 0.5.0. A run of 20 s showed that the first 7 s set that p99. From then on each second had 211 to 224 ms,
against 296 to 431 for 0.5.0, whose slowest commands waited 241 ms in admission instead of 18.

**Tests.** In `JoiningTest`, `oldRequestIdDoesNotDelayTheRestOfItsSubmission`, `onlyRequestIdThatIsNotCurrentWaitsForTheClock` and `retryThatWaitsForTheClockJoinsAndIsNeverProposed`; `PacedQueueTest`.

The new inputs of the executor shift the simulator's schedules. The planted `EARLY_RETIREMENT` of `EpochChangeTest` is now found at the second change of members
instead of the first, so the test names that epoch; a tester (a model) checked that change. Two other cases showed [a needless refusal](slow-executors.md#the-wait-before-a-refusal), which is fixed.
