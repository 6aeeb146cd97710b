# Used timestamps are far ahead of cluster time

**Found by** a developer (a model), with the simulator and a script.

| Symptom | Test |
|---|---|
| One slow clock in a bare quorum set provisional time back to the stored time, 4 s before timestamps that were already announced. Nothing executed within 5 s (seeds 4000598 and 5009169). | `SlowClockTest.quorumServesAfterStepBackToStoredTime` |
| A monotonic clock jumped by 12 s soon after syncs of 10 s. That replica refused commands until the 12 s had passed. | `SlowDiskTest.replicaServesAfterMonotonicJumpWithinExtendedLimit` |

**Cause.** A replica announced and promised timestamps by its own clock, up to its limit. That reached 4.8 s beyond the stored time, and
40 s more after slow syncs. When its time stepped back, commands waited until those timestamps had passed again.

**Fix.** `Rejoin.getLimit` is at most 2.1 s after the stored time: the 1.5 s of an abstention, and 0.6 s for the age of the peers' reports.
The rules for cluster time are unchanged, so no hold expires earlier. Leases keep the full limit, since they use up no timestamps.

**Cost.** A replica that hears no majority stops announcing after 2.1 s instead of about 3 s, so its peers suspect it that much earlier.

**Rejected.** Continuing from the highest announced timestamp would let one jumped monotonic clock expire holds.

**What remains,** by reading the code. A restart of a whole quorum takes 2 s to set the time, and the wait of up to 2.1 s follows. If an
interrupted ballot has also left a gap at the end of those timestamps, its recovery starts up to 1 s later, and the sum can exceed 5 s.
Commands are refused meanwhile.

**That sum was not reached.** A script restarted a bare quorum in 216 schedules, most with one slow clock, and some with lost recovery messages or an open instance.
The replicas voted after 1.0 to 1.3 s, and all had executed a command after at most 4.2 s. `SlowClockTest.quorumServesAfterRestartWithOpenInstanceAndSlowClock` has the slowest.
