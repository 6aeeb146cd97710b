# A separate feed disk lost the marker of a dispute

**Found by** a developer (a model), by reading.

**Symptom.** `advance-backup` read a disputed feed whose disk was mounted at another path. A replica whose data directory was replaced after a dispute, as the runbook says, served the wrong changes on its old feed disk, unless the operator also emptied that.

**Cause.** The marker lies [beside the log](disputed-results-stay-in-feed.md), since the feed's disk may be the one that fails. Moving it would bring that bug back.

**Fix.** The writer adds the file `disputed` to the feed's directory, after the first marker and until just before its removal. The tools refuse either.
A start that finds only the inner one has lost the log that could settle the dispute, and moves the segments aside as after a divergence.

**Cost.** A correct replica that loses its log during a dispute copies its feed again. A disk that rejects writes throughout the dispute gets no inner marker.

**Tests.** `WrongChangeTest.separateDiskOfADisputedReplicaIsNotUsedWithANewDataDirectory` and `FeedArchiveTest.directoryOfAReplicaIsNotReadDuringADispute`. The earlier tests kept both directories together.
