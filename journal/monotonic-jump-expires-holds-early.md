# A jump of a monotonic clock expires holds early

**Found by** a developer (a model), from the code. It had been recorded as a limit of 3 s on the promise. Scripted tests show each row.

| Symptom | Cause | Fix |
|---|---|---|
| Without lookahead, a replica whose clock had jumped by 500 ms executed its own command 500 ms early. | A command waited only for the local clock. A limit permits timestamps up to 3 s ahead. | A command also waits until a majority has reported a time within 100 ms of its timestamp. |
| A replica that restarted with a fast wall clock executed such a command from its log. | The same; before its first samples, the local clock is the wall clock. | The same. |
| Two of three replicas in contact jumped by 1.5 s, and the third followed. | The median of three can be a wrong clock. | The median counts only up to the time that a majority of all replicas supports. |

The first fix also makes the lead of the limit irrelevant to expiry, so that it can [grow with slow syncs](slow-disks-stop-idle-cluster.md).

**Cost.** A restarted replica that hears no peer does not execute the last fraction of a second of its log. With three replicas in contact, the
earliest of them wins: one that starts with a slow clock can set the other two back by the time without a quorum, also below 1.8 s. Holds then last that much longer.

**Test.** `ClockEvidenceTest`; four of the six new cases failed before.

## What cannot be fixed

A jump is still followed if a majority of all replicas has a wrong clock that confirms it. When one monotonic clock and all wall clocks
step ahead, the readings are those after an uncounted suspend of the other four machines. Refusing that time would stop a cluster with correct
wall clocks. Likewise, a majority that starts with slow clocks continues from the only running replica, up to 3 s after the stored time. The promise
covers neither: each needs a wrong majority and a second fault.

The 100 ms are the age of the last heartbeat. With 25 ms, 18 scripted tests that deliver no heartbeat between a proposal and its votes got no answer, and with
60 ms two. With none, a command would wait for the next heartbeat of a majority. A report also counts with half of its peer's shortest round trip: without
that, commands that were stamped ahead waited longer, and `LatencySimulationTest.stutterKeepsLatencyBounded` failed with 399 ms.
