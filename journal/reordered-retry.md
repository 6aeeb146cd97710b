# A retry with reordered seats

**Found by** an independent tester (a model). A client that keeps seats in a set can retry them in another order, and gets `REQUEST_ID_CONFLICT`.
The manual advised a new ID, and the CLI's exit code 3 said that nothing had changed. The first attempt had executed, so following either repeats the command.

| Option | Why not |
|---|---|
| A fingerprint that ignores the order of keys | The log is generic, and for another state machine the order has a meaning, such as the two accounts of a transfer. |
| Sorting the seats in the front end | `failedSeat` and the feed follow the command's order, and a retry across the upgrade would conflict. |

Neither would help a retry with a recomputed TTL. So the advice changed: a conflict proves that the ID has executed, and the client must resend the first command
or read the seats. The CLI says so and exits with 5, like `REQUEST_EXPIRED`.

**Test.** `RequestIdConflictTest`.
