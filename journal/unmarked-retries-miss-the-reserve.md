# HTTP retries could not use a full laggard's reserve

**Found by** an independent tester (a model), in the [fix for two crashes beside a full laggard](faulty-minority.md). HTTP clients that retried on the
survivors got 503 for 12 to 22 s, until the laggard had its snapshot, although their commands had executed.

**Cause.** Only retries with `may_have_executed` were admitted, and only a stream can send that.

**Fix.** A command whose request ID precedes the request for the reserve is admitted too.

**Rejected.** Admitting every old ID: the retries of refused new commands would fill the reserve.

**Cost.** The new commands of a client with a slow clock also use the reserve.

**Test.** `LaggardReserveTest.onlyRequestsFromBeforeTheQuorumLossUseTheReserveWithoutAMark`. In three runs on processes, all 18 HTTP clients
had their results within 4.3 s.

**An exit.** In one of four reruns of the tester's script, the laggard, with a heap of 450 MiB on busy cores, exited with 1 before its backlog was
full. Its log was not kept. The [probable cause](emulated-tcp-exhausts-direct-memory.md) is in the network emulation.
