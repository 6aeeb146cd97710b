# Slow disks stop a nearly idle cluster

**Found by** an independent tester (a model).

**Symptom.** With 700 ms per fsync in every quorum, none of 4 commands/s was acknowledged. With 450 ms everywhere, 45% of 100/s executed.

**Cause.** Each message waits for up to two syncs, heartbeats included. The timeouts of contact, suspicion, stuck prefixes and requests
were fixed, so ballots preempted instances that would have committed, and then each other.

**Fix.** These timeouts grow with the sync latency of the fastest quorum (`ClusterLoad`). Those of the failure detector also grow while the
replica's own sync is overdue, since no sync has been measured when the disks first become slow.

**Result.** On processes of a busy machine, with 700 ms on all five disks and 20 commands/s, all 723 commands executed. The median took 3.8 s
and the slowest 5.6 s.

**Still open.** Slower syncs stop execution, and commands are refused; a second tester saw that on processes. In the simulator at 5 commands/s,
three replicas execute everything at 800 ms and nothing at 900 ms. Five execute everything at 900 ms, 40% at 1 s and nothing at 1.5 s. By the code,
renewing the timestamp limit takes up to four syncs, and the limit leads by only 3 s.

**Cost.** While every quorum has a slow disk, a crash is detected later, and a command takes up to eight syncs: over 5 s at 700 ms.

**Test.** `SlowDiskTest`.

## What failed

With the quorum's latency alone, the first slow syncs still caused false suspicions. The ballots that followed stopped execution for 8 s on
processes, and for longer in the simulator.

A lead of the limit that grows with the sync latency was written and dropped without a measurement. The fixed lead also bounds how far a wrong
clock can move timestamps, and `ClusterClock` and `ClusterTimeChecker` rely on it.
