# The log grows while nothing is decided

**Found** in the work on [bounded memory](bounded-memory.md). Two voters and a rejoining replica of five logged 12 records a second
in a scripted cluster.

**Cause.** They confirm each other's timestamp limits, and log each limit, reservation and announcement. Only a snapshot at a higher
watermark truncates the log.

**Fix.** A replica stops raising its limit after 150 requests during which nothing could be decided (`DecisionMonitor`). The other
records stay within the limit, so they stop too. The first attempt trusted any peer that reported a quorum, and failed: a rejoining
replica counts itself in that report.

**Cost.** When a quorum returns, a new limit takes one more round trip.

**Test.** `BoundedStateTest.logsStopGrowingWhileReplicasInContactCannotDecide`.
