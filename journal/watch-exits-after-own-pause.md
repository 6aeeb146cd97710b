# `watch` exited after a pause of its process

**Found by** an independent tester (a model), on the build 80c2b55.

**Symptom.** After a pause of 11 s, 7 of 8 processes exited with 4.

**Cause.** The pause counted against the timeout of `pollChanges`.

**Fix.** It waits in steps of 100 ms, and counts at most 200 ms for each.

**Cost.** A poll in a starved process can outlast its timeout.

**Test.** `FeedSubscriptionTest.excludesAPauseOfItsProcessFromThePollTimeout`. In the tester's script, 4 of 4 processes continue.
