# Expiry notices came early, or never

**Found by** testers (models) on 0.5.0; the third row by reading.

| Symptom | Cause | Fix |
|---|---|---|
| After a restore, a notice named a seat that was held for nine more minutes. Other earlier holds got none, as with a short retention or on a new reader. | The tracker skipped missing history. An extension's result has only the earliest expiry of its seats. | It is an error, `OUT_OF_RANGE`, which says how much history the notices need. |
| A hold that a fast clock had lengthened got no notice. | The replay began a constant 122 s before the TTL, but a lag can reach the retry window plus 10 s. | The margin follows from `retry_window_ms`. |
| A purchase whose rank was over 2 s after the expiry gave both a sale and a notice. | The tracker judged by ranks. | It waits until the feed is [complete through the expiry](rank-presented-as-time.md). |
| HTTP accepted `expiriesMaxTtlMs` only up to 18 days. | A cast to `int`, and the documents had a third value. | `OpenApiTest` sends each documented maximum and the next value. |

**Options for the missing history.**

| Option | Verdict |
|---|---|
| Take the earlier holds from the state | It has no request IDs, and forgets a hold once its seat is taken again. Replicas and late consumers would get different notices. |
| Put each seat's expiry in an extension's result | Ends the early notice under cluster version 2, but not the missing ones. |
| Begin a restored feed with the open holds | Exact for restores only, and adds changes that no client sent. |
| **An error** | Chosen. |

My first version of the third fix let any later change of a cart's ID end its hold. `CartPairsTest` found that an import can take the ID of an expired cart, whose notice then vanished.

**Cost.** For one TTL plus 72 s after the start of a replica's history, it serves no notices, where 0.5.0 served some. So `from=oldest` with notices works only while the history is whole.
A new tracker replays the retry window too, and reads 8 s further ahead in old changes.

**Why the checkers missed it.** Their feeds were complete, without lag, and with ranks at most 3 s late. The simulator has no notices.

**Tests.** `ExpiryNoticeTest`, `CartPairsTest`, `OpenApiTest.acceptsEachMaximumAndRejectsTheNextValue`.
