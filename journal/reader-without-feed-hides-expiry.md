# A reader without a feed hid an expired cursor

**Found by** a tester (a model). With a `--no-feed` reader among the endpoints, no library reported that the history was gone, although every voter said so.

**Cause.** A cursor has expired only if no endpoint may still retain it. Node.js and Python took the reader's 501 for a missing answer, and `FeedSubscription` took `UNIMPLEMENTED` for a denial.
So Java also threw that permanent error when the voters were only unavailable for one round.

**Fix.** Such an endpoint counts as one without the changes. Its error is reported only if no endpoint has a feed. Java's unary reads already did that. There is no cost.

**Tests.** Three cases in `FeedSubscriptionTest`, and one each in `test_failover.py` and `failover.test.ts`. The earlier ones had only voters as endpoints.
