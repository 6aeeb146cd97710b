# Two slow disks delay the three healthy replicas

**Found by** an independent tester (a model).

**How it showed.** Two replicas took 600 or 700 ms per fsync, and 400,000 commands/s saturated the 8 cores that all five shared. Answers took up to 7.6 s,
and the healthy replicas answered some commands with `OUTCOME_UNKNOWN`. With the two paused or killed, no answer took over 3.4 s.

**In the simulator**, a bottleneck at the executor or the disk causes no unknown outcome at a healthy replica. Syncs of 60 ms on the healthy replicas, which stand for
busy cores, do so at 600 commands/s: execution stops for over 2.5 s, and the healthy replicas refuse commands or answer them as unknown. No answer takes 5 s there.

**Test.** `DegradedMinorityTest.busyReplicasExecuteEverythingBesideTwoSlowDisks` is expected to fail. The same load beside two crashes passes.
