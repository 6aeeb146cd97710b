# A conflicting request ID waited for its own instance

**Found by** the simulator. A request reused an ID with another payload while its replica needed several snapshots in a row, and got `REQUEST_ID_CONFLICT` after over 5 s.

**Cause.** Only a command with the same payload [joined](joining.md) an executed attempt. An earlier fix was dropped, because the simulator's checkers require an acknowledged request to execute before later ones on its seats.

**Fix.** The lookup also reports a conflict. The command is ordered after the first one of its ID, so its own execution can only give the same answer. It has no effect, so its position among other commands is invisible.
The checker accepts such an answer only after another request with that ID has executed, and exempts only that request from the real-time order.

**Cost.** None: the lookup already compared the payload.

**Tests.** `JoiningTest.otherPayloadIsRejectedAlthoughItsOwnInstanceCannotCommit`, which was expected to fail. `ExecutorPropertyTest` requires every possible join, and `CommandApplierPropertyTest` compares the lookup with the execution.
