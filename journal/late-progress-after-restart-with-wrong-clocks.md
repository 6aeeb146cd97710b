# Late progress after a restart with wrong clocks (open)

**Found by** the simulator, with seed 20002481.

**How it showed.** Of eight replicas, three kept failing, and four of the other five restarted at once with trusted disks. Three of those had clocks 29 minutes ahead, and the fourth
213 days. One replica refused commands with `NO_QUORUM` for over 3 s. Cluster time had followed the fast clocks, so its first probe ended as `REQUEST_EXPIRED` after 4.5 s,
and had not executed within 5 s. The replica executed other commands from then on, and no other property was violated.

**Cause.** Not traced further, and no fix was tried.

**Test.** `SweepTest.quorumExecutesInTimeAfterRestartWithWrongClocks` is expected to fail. It runs the seed, and has no script.
