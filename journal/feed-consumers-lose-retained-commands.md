# Feed consumers lost commands that replicas still had

Found by independent testers (models), in six runs on real processes. In each, the consumer ended with an expired cursor or started
in the past, and the documented remedy then skipped commands.

| How it showed | Cause | Fix |
|---|---|---|
| `watch` exited with 6 at a current cursor, with three replicas paused and one restarted | One `OUT_OF_RANGE` per round sufficed. A silent replica counted as one without the cursor. | The last answer of every endpoint must be `OUT_OF_RANGE`. |
| The last printed cursor expired in a rolling restart of an idle cluster | `watch` printed no idle cursor. | It prints one a second. |
| A subscription with short polls stayed on a paused replica | Only the time inside `pollChanges` counted as silence. | `FeedCall` receives between polls, and times the last byte. |
| A subscription stayed on a lagging replica until its peers had dropped the cursor | Any batch counted as progress. | Batches state the cursor's time and the replica's lag. `FeedLagDetector` moves on after a loss of `attemptTimeout`. |
| An empty cursor started in the past on a replica that was cut off (two runs) | Any watermark counted as the present. | The replica must serve commands, and lag by at most 2.5 s. |

Two related faults came from reading the code. `watch` wrote changes and their cursor in one call, and a `PrintWriter` continues after a
failed write. One replica that rejected the token ended a subscription that the others would have served.

A backup's cursor can expire during the download: it did in one run with a download of 28 s and a retention of 9 s. The documented copy
now subscribes first and does not need that cursor. In that run, such a `watch` then passed two paused replicas, a partition, a kill and a
rolling restart, and printed each of the 14,351 acknowledged commands once.

## Cost

- While a replica is down, a cursor that has expired on the others is reported as unavailability, not as expired.
- Without a quorum, a feed cannot start without a cursor.
- `watch` prints a line a second on an idle cluster. A subscription holds up to 4 MiB more.

## Rejected

Ending the stream on a lagging replica would miss a slow link to the consumer, which only the consumer can measure.

## Tests

`FeedSubscriptionTest` and `WatchCommandTest`.
