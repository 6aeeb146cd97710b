# A rejoin waits for a peer's extended limit

**Found by** a developer (a model), with the simulator (seed 8006118, n = 7, f = 1). Two replicas rebooted while syncs took 1.3 s. The disks
then became fast, but no quorum served within the 10 s that the check allows.

**Cause.** Slow syncs [extend a limit](slow-disks-stop-idle-cluster.md) by four syncs. A running replica measured its last slow sync after the
reboots, and requested a limit 7.7 s ahead. A probe reply carried only the highest limit of any replica, so both rejoins waited for that one.

**Fix.** A probe reply carries the limit of each replica, and a rejoin restores each of them. What a replica can have forgotten lies within its own
limit, so it must learn up to that. It still learns up to a peer's later limit, but at most to 3.6 s after the stored time. So it catches up
before it votes, and without slow syncs it waits as long as before.

**Cost.** The wire version rises to 6. The log's format is unchanged.

**Test.** `SlowDiskTest.quorumRejoinsInTimeAfterSlowSyncs` reboots three of five replicas after syncs of 1.5 s. A quorum served after 11.3 s before the fix.
`RejoinChecker` checks in every seed that a rejoin passes all votes and promises of earlier incarnations.

**What remains.** A replica that has itself requested an extended limit waits for it: up to 4 s and four of those syncs after the request.
