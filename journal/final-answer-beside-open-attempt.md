# An answer was final although another attempt or epoch contradicted it

Found by testers (models) on 0.5.0; the reader's case by a later one.

| Showed as | Cause | Fix |
|---|---|---|
| An executed purchase was "invalid input", from a rejoining voter or a cut-off reader after `capacity` | The front end checks seats against the capacity that it knows | Unless `LogStatus.hasLatestEpoch`, a seat beyond it is refused, on every route |
| The Java client made that final beside an open attempt. A reader answered `REQUEST_EXPIRED` to 8 of 900 single attempts that had executed | `Dispatcher` waited only for an ID from the future | It waits after any `INVALID` or `REQUEST_EXPIRED` |
| A replica of an earlier epoch answered 413 to a valid event | The route for errors had the default body limit | It has the largest |
| The manual's checkout ended on `REQUEST_EXPIRED` with the seats sold | The libraries returned it as executed | It is unknown, with that status, like `REQUEST_ID_CONFLICT`. The programs take a new ID for the purchase |

A replica can know that no later epoch has started: a seal precedes its epoch's end by a second, so one that serves with a lag below that, and knows no seal, is current.
Passing unchecked seats to the log would have been exact too, but changes results, and lets invalid input cost a consensus round. A reader learns the capacity by polling, so it can still be one poll late.

**Cost.** A program that repeats an ID until the outcome is "executed" now loops after the retry window, where it had ended with a wrong conclusion; the changelog has the step.
Invalid input beside a silent attempt ends as unknown.

The simulator's clients never meet a change of capacity or the end of the retry window. Tests: `FailoverTest`, `SeatClientTest`, `HttpApiTest`, and the failover tests of the other two libraries.
