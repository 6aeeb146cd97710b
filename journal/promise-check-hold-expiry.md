# The promise check's model of a hold's expiry

**Found by** a developer (a model), in a review. The author of the rule that a TTL counts from a later request ID had also changed the check, after 19 `WRONG_EXPIRY` reports.

That change matches the documented rule: the request ID's time is an exact bound on both sides, and another check limits its lead to 10 s. Three other parts did not.

| Gap | Fix |
|---|---|
| An expiry could be 500 ms early, plus the command's latency. | The feed has the exact timestamp, so that bound is now exact. |
| A hold without a reply could have any later expiry. | It starts within the retry window of its ID. |
| No fault had a clock that may lengthen holds, and the model allowed no such lag. Offsets of an hour do not count. | `wrong-clock-and-two-down` also has a clock 2.5 s ahead. Holds may be that much longer only then. |

Two fixtures had expiries that the exact bound rejects, and were corrected.

**Test.** `expiry.test.js`. One case failed for each row.
