# Waits that remain, and why

A model listed every case in the documents of 0.5.0 in which the cluster hangs or needs an operator. These were judged by reading, unless a row has a measurement.
[One-way links](one-way-links-after-restart.md), [long logs](start-waits-for-long-log.md), [slow links](slow-links-stay-congested.md) and [readers across an upgrade](epochs.md#what-an-upgrade-test-with-readers-showed) were fixed.

## Needed for safety

| Case | Why nothing may end the wait |
|---|---|
| After three or more reboots, the cluster needs all five, or `--trust-disk` | Three rebooted replicas, of which one has an old disk, can look exactly like three intact ones, and would forget a sale. [Five alternatives](old-disks.md#options) were unsafe, slower for every command, or need special hardware. [Ending the wait](old-disks.md#do-the-checks-find-mistakes) failed 20 of 1,055 seeds. |
| Rarely, all five wait for the operator | Two histories fit the disks, depending on which are old. Either choice can undo an acknowledged command. It [took 14 of 64,000 seeds](old-disks.md#price-in-availability). |
| Results differ, and no independent quorum confirms one side | Copies of one state share its fault. Counting them separately [was tried](wrong-replica-outvotes-correct-ones.md), and let a wrong state stop the correct replicas. |
| All machines were frozen, or started with wrong clocks | Following the wall clocks [was tried](correct-clocks-and-nothing-executes.md#an-attempt-to-follow-the-wall-clocks), and moves cluster time ahead after a wrong step. |
| Fewer than f+1 feed disks write | The log is then the only durable copy of the changes. Accepting commands would fill its disk, or [drop them](unwritten-changes-are-evicted.md). |
| The peers' gRPC ports are closed, and a replica needs a snapshot | A snapshot skips changes. Unless this feed or f+1 others are known to have them, f further faults could lose them, and only those ports tell. Sending the feed over the peer port would end that dependency, but is a second transport for it. |
| A failed feed disk, and a log that [must execute before the start](epoch-waits-for-executor.md) | The start replaces that log by a checkpoint, so f+1 peers' feeds must have its changes. Without as many, the cluster would refuse commands anyway, by the fourth row. A log that is long, or merely spans two epochs, no longer waits. |
| A full disk or a failed fsync stops the replica at each start | It could save no vote. After a failed fsync, the file's content is unknown until it is read again. The others serve, and the first start with room recovers unaided. |
| A reader needs a new configuration after a restore | The restored cluster has another ID and history. Following it unasked would take back sales that the reader has shown. |
| The same, after all members were replaced in its absence | It knows no address of a current member, so no message can reach one. |

## Delays

| Case | State |
|---|---|
| A quorum over three or four long hops, with a starting replica: 6.7 s | Open, after [the attempts on long routes](long-routes.md#still-open). No further one was made. `RelayingTest` has the expected failure. |
| Two replicas on slow, lossy links refuse most commands, and took 5.7 s | Their links cannot carry the load, so they must refuse. Six simulated runs with 40 or 70 KB/s and 20 to 70% loss had a slowest answer of 4.8 s. The 5.7 s were [measured by a client on saturated cores](degraded-minority-causes-refusals.md#an-unknown-outcome-after-60-s), and did not repeat: `bench` with 150 KB/s and 50% loss at both executed all of 5,000 commands/s within 1.8 s, in one run. Library clients took at most 3.3 s in ten simulated runs, and `DegradedMinorityTest.libraryClientsOfAllRegionsGetAnswersInTime` has two more. |
| A second replica falls silent: all commands wait 1.6 s | That is the [bound](../docs/protocol.md#timeouts) for a recovery with every phase, which an instance that may have committed needs. In simulation, seven pairs of crashes under contention delayed no answer beyond 0.5 s. `DegradedMinorityTest.secondCrashDelaysHotSeatsByLessThanOneSecond` has one. |
