# `watch` gave up while three replicas served

**Found by** an independent tester (a model), on the build 80c2b55.

**Symptom.** With the first two replicas paused, `watch --timeout 3s` exited with 4. A scripted test also confirmed the lead that the feed
never starts if every first byte takes longer than `attemptTimeout`.

**Cause.** The endpoints were tried in sequence, and each call was closed after `attemptTimeout`.

**Fix.** `FeedCallSelector` hedges a silent new call after 400 ms, and keeps it open.

**Cost.** A starting subscriber can take a subscription on several replicas.

**Test.** Two cases of `FeedSubscriptionTest` fail without the fix. The tester's script gives exit code 0 in 3 of 3 calls.
