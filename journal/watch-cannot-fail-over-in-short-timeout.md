# `watch` could not fail over within a short timeout

**Found by** an independent tester (a model). With `--timeout` from 500 ms to 1.5 s, a pause of one replica ended `watch` with exit code 4 and
"no replica serves the feed", although four did.

**Cause.** A silent replica was left after `attemptTimeout`, which stayed at 1.8 s whatever the timeout was.

**Fix.** Client commands limit `attemptTimeout` to half of `--timeout`, but not below 400 ms. The message names the time without progress.

**Cost.** More hedges with a short timeout. Below about 1 s, a new connection may still not fit.

**Test.** `WatchCommandTest.leavesHalfOfTheTimeoutForAFailover`.
