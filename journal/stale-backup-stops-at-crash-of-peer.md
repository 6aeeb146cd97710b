# After a restart, `backup --allow-stale` omits up to 10 s of sales

**Found by** an independent tester (a model). One replica lost its disk, and two more did 6 s later. The survivors restarted, and their backups ended at the
first failure, although both had executed the later sales.

**Cause.** Announcements are logged in steps of 1 s. A crashed peer's last one stayed unlogged until the next snapshot, and a replay stopped at that gap.

**Fix.** Whenever a coordinator's Nops are logged, so are its unlogged announcements. `backup --data-dir` does not depend on them at all.

**Cost.** About one small record per failure of a peer.

**Test.** `OfflineExecutionTest.restartWithoutQuorumExecutesCommandsThatFollowedCrashOfPeer`.
