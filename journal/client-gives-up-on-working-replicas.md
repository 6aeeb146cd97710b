# The client gave up on working replicas

The first three were found by independent testers (models). The others came from the documents and the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `NO_QUORUM` from a serving replica with a slow disk, if no other was reachable | Hedging advice counted as "cannot serve". | Only a serving replica grants credits. If none is ready, commands go to one that does. | `HedgingTest` |
| At 100 KB/s the feed never advanced | Each message had to arrive within `attemptTimeout`. | Received bytes end the silence, and the limit for lag doubles when it interrupts a transfer. | `FeedSubscriptionTest` |
| At 100 KB/s a seat map never arrived | Each attempt was cancelled at `attemptTimeout`. | Attempts stay open, and the next starts only after silence or half of the time. | `SeatClientTest` |
| `getSeat` failed whenever a commit took over `attemptTimeout` | The same | The same | `SeatClientTest` |
| A wrong token or CA ended as `NO_QUORUM` | A rejected stream counted as an unreachable replica. | `onAccessDenied`, and `UNAUTHENTICATED` from `SeatClient` | `SeatClientTest`, `SecureClusterTest` |

**Cost.** With wrong credentials a future now fails instead of returning `Refused`, and the command line exits with 1 instead of 4. A
seat map on a slow link stays there for half of `requestTimeout`, even if another link is fast.
