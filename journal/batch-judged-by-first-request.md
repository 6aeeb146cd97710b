# Admission judged a batch by its first request ID

**Found by** an independent tester (a model) as a lead, and shown by a developer (a model) in scripted tests.

**How it showed.** A server puts the HTTP and unary requests of one turn into one batch. A retry behind a new command lost its priority in an overload,
and its [use of a full laggard's reserve](unmarked-retries-miss-the-reserve.md). New commands behind a retry got both.

**Fix.** A batch is split by the kind of each request ID (`SubmissionSplitter`).

**Cost.** The protocol thread decodes each submission once more.

**Tests.** `AdmissionTest.onlyTheOldRequestsOfABatchPassTheQueueOfNewCommands` and `LaggardReserveTest.onlyRequestsFromBeforeTheQuorumLossUseTheReserveWithoutAMark`.
