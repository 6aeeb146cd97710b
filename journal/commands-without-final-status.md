# Commands got no final status, or got it late

The first three were found by independent testers (models). The last two were documented limits that contradicted the promise.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `close` from the handler deadlocked after `submit` had rejected a command | It waited for a task that needs the handler's monitor, which the caller held. | It does not wait inside a handler call. | `BatchClientTest` |
| An `Error` in the handler dropped the rest of a batch and its capacity | Only `RuntimeException` was caught. | Every `Throwable` is, also from the listeners of a stopping replica. | `BatchClientTest`, `PendingSubmissionsTest` |
| An embedded `execute` outlived `close` by up to its timeout | It retried on the stopped replica. | The stop wakes and ends every call. | `StoppedReplicaCallTest` |
| A `SeatClient` call at `maxInFlight` took twice `requestTimeout` | The timeout started after the wait for capacity. | It starts at the call, and the wait gets half. | `SeatClientTest` |
| A backlog ended after `requestTimeout` | Commands expired at the timeout, and reporting them takes time. | They expire at 95% of it. | `HedgingTest` |

**Cost.** A blocked call is refused after 5 s instead of 10 s, and an unresolved command is reported 0.5 s earlier. A handler or a pause
of the process that takes over 5% of the timeout still makes a status late, which no client can prevent.
