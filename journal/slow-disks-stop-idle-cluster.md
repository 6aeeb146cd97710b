# Slow disks stop a nearly idle cluster

**Found by** an independent tester (a model).

**Symptom.** With 700 ms per fsync in every quorum, none of 4 commands/s was acknowledged. With 450 ms everywhere, 45% of 100/s executed.

**Cause.** Each message waits for up to two syncs, heartbeats included. The timeouts of contact, suspicion, stuck prefixes and requests
were fixed, so ballots preempted instances that would have committed, and then each other.

**Fix.** These timeouts grow with the sync latency of the fastest quorum (`ClusterLoad`). Those of the failure detector also grow while the
replica's own sync is overdue, since no sync has been measured when the disks first become slow.

**Result.** On processes of a busy machine, with 700 ms on all five disks and 20 commands/s, all 723 commands executed. The median took 3.8 s
and the slowest 5.6 s.

## Syncs of a second or more

After that fix, five simulated replicas executed 40% at 1 s and nothing at 1.5 s. An independent tester (a model) saw the refusals on processes, and a replica
that stayed `STARTING` after a restart at 700 ms.

| Cause | Fix |
|---|---|
| Clock samples travel in heartbeats, and count only with a round trip of up to 1.2 s. A starting replica got none. A running one requested no limit, because its peers' reports were over 1.8 s old. | While a sync is overdue, samples bypass the log (`ClockExchange`). No tolerance of cluster time changes. |
| Renewing the limit takes four syncs, and it led by 3 s. | The lead grows by four syncs. That is safe because [execution no longer relies on it](monotonic-jump-expires-holds-early.md). |
| Until the longer lead is stored, all limits lapse. The old announcements caused suspicions, and the ballots took 35 syncs. | With slow syncs, any announcement is a sign of life. |
| After a pause of 40 ms, a replica skipped half a round trip of timestamps, syncs included, and refused commands meanwhile: 14% at 2 s on busy processes. | It skips at most 500 ms. |

On processes at 2 s and 4 commands/s, every command after the first 10 s executed, in 9.3 s at the median. A replica that was restarted served
7.6 s after it had opened its port, and 1.5 s at 700 ms.

**Still open.** The 5 s bound: an independent tester (a model) measured 6.5 s at 450 ms with one crash, and 7.5 s with two. The simulator shows 4.0 to 4.7 s
there, and with two crashes 5.0 s at 600 ms and 11.2 s at 700 ms. By the code, the detection and each message of the ballot wait for one or two syncs. A shorter
detection would bring the false suspicions back; the difference between processes and the simulator was not traced.
Refusing earlier cannot meet the bound either. A command that arrives just after a crash looks like any other, so every command would have to be refused at these syncs.

**A later attempt** shortened the timeouts, in the simulator with two crashes at 700 ms. A detection with 60% of the sync delay took the slowest answer from 11.9 to 11.2 s.
With a quarter of the recovery's stagger and backoff, some commands got no answer within the run. No timeout can meet the bound: without any crash, commands take up to 5.2 s at 600 ms per sync.
After a crash come the detection, the ballot's four messages and the commit's own sync, so six syncs in sequence at the least, and each first waits for the running one.

A slow disk beside a replica that is down has [its own entry](slow-disk-beside-a-down-replica.md).

**Cost.** While every quorum has a slow disk, a crash is detected later, and a command takes up to eight syncs: over 5 s at 700 ms.
A rejoin waits for the longer limit. There is a new message type. The timeouts stop growing at syncs of 10 s.

**Test.** `SlowDiskTest`.

## What failed

With the quorum's latency alone, the first slow syncs still caused false suspicions. The ballots that followed stopped execution for 8 s on
processes, and for longer in the simulator.

Not judging the peers while the own limit had lapsed was not enough: the limits lapse at different times.

Widening the clock's tolerances by the sync latency was rejected. They bound how far a wrong clock can move cluster time.
