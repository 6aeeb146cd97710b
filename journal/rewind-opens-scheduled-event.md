# `rewind-backup` opens a scheduled event

**Found by** a tester (a model). With clocks two hours fast, one read of a cart sufficed: after the rewind, a hold succeeded 59 minutes before the opening.

**Cause.** The rewind erased each opening that the event's time had passed, so that an event on sale would not close again. But that time was the wrong one.

**Fix.** It erases none. An event that opened early under the fast clocks keeps its sales, and is closed until its real time.

**Test.** `LateCommandsTest.aRewoundEventKeepsAnOpeningThatTheFastTimeHadPassed`. The earlier tests of the rewind had no scheduled event.
