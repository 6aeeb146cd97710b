# Cluster time

## Problem

Release 0.3.0 took the median of the wall clocks that a replica had sampled so far. Timestamps and limits cannot go back, so one wrong
reading did lasting harm:

- Two clocks were an hour ahead, and a third replica restarted and heard them first. Its limit was then an hour ahead, and every later
  rejoin waited for that hour.
- Three clocks stepped a day ahead for a second. Holds expired, and the cluster refused commands for a day without saying why.

Fourteen of the first 19 new cases in `ClockTest` fail on that release, as do both process tests in `ClockFaultTest`. The simulator had
missed both faults: it had one wrong clock, or healed by setting all clocks forward. The median had also collected three special cases: for
two clocks, for silent peers, and for silent peers in an agreeing majority.

## Options

Only the last was built. The others were rejected by a counterexample.

| Option | Result |
|---|---|
| Wait for the clocks of all n, or of an agreeing majority | Three replicas with one wrong clock do not serve, and a majority's step still moves the time. |
| Take the latest cluster time that any peer reports | Simple, and it repairs suspends. But a time daemon slews the monotonic clock too, so one fast machine would drag all. |
| Take the median of the running replicas' times | Three suspended machines would move the other two back. |
| Follow a majority's step once it has lasted some minutes | A bad time source lasts as long, and a step forward cannot be undone. |
| Monotonic time with a slew; wall clocks choose between running times, and set the time only if none runs | Chosen; see docs/protocol.md. |

Where the evidence is ambiguous, the earlier time wins: a restart repairs a time that is behind, but one that is ahead needs a new cluster.

The slew of 1 ms/s is twice the frequency error that NTP tolerates. A majority that stays behind needs 2.8 hours to use up the 10 s by
which a request ID may be ahead. Each replica aims at its own wall clock if that is plausible, because correct clocks agree better than a
round trip can measure, and every command waits for the replica whose time is earliest. On five processes with the emulated WAN
and 20,000 commands/s, all 30 readings of `seatlog_clock_offset_seconds` were within 2 µs of 0.

## What each rule is for

Each was removed in turn.

| Without | Fails |
|---|---|
| The bound on the slew | `stepOfMajorityMovesNoTimestamp`; 2 of 75 seeds |
| The majority of all n at a start, with the sampled median instead | `threeReplicasServeAfterAllCrashedDespiteWrongMinority`; 2 of 417 seeds |
| Discarding wall clocks before the stored time | The same test |
| The 400 ms for distant peers | `restartedMajorityWithWrongClocksWaitsForDistantRunningReplicas` |
| A majority's reports before a limit | `jumpOfOneMonotonicClockMovesNoLimit`; 1 of 1,114 seeds |
| Ignoring a peer that is ahead of the stored time and the clocks | The same test |
| Ignoring a peer that is before the stored time | `ignoresEstablishedTimeBeforeStoredTime` |
| Starting again when the own time is before the stored time | `resumedMachineMovesNoTimeBackWhileMajorityIsBehind` |

Two guesses were wrong. The first version took an established time at once, without the 400 ms, and four restarting replicas followed the
one whose monotonic clock had jumped. It also kept its samples across a suspend, which set the whole cluster back by 0.3 s.

A sweep of 60,000 seeds then found four more faults. In the first three, a replica ignored a time that its peer kept.

| Fault | Rule | Test |
|---|---|---|
| A replica whose monotonic clock had jumped took only an established time. Its peers could establish none, so the quorum never served. | A replica applies to its own time the test by which peers ignore it. | `replicaWithJumpedMonotonicClockTakesProvisionalTime` |
| One member of a quorum had a later stored time. Only a new limit would have told the others, and that needed their confirmation. | Heartbeats carry the stored time. | `quorumTakesStoredTimeThatOnlyOneMemberHas` |
| With a majority behind, time went back to the stored time, and commands waited 3 s for used timestamps to pass. | Continue from the latest running time, up to the highest limit. Always taking that limit would expire holds early. | `repeatsNoTimestampsOfOnlyRunningReplicaWhileMajorityIsBehind` |
| A late heartbeat echoed a monotonic time of the previous process, and passed as a fresh sample. | An echo must equal a time that this process has sent. | `ignoresHeartbeatsThatAnswerPreviousProcess` |

A sweep with frequent suspends found a fifth. While time was ahead of the wall clocks, all replicas followed each short suspend of one
machine back. The time that a majority has reached now outranks an earlier median (`resumedMachineMovesNoTimeBackWhileMajorityIsBehind`).

## Cost in availability

| Situation | Cost |
|---|---|
| A start while any peer is down | The clock is set 400 ms later. Most of that overlaps the wait for probe replies. |
| A replica has heard no majority for 1.8 s | Its limit is renewed one message delay later. |
| Three are up after a start, and one or two of their clocks are ahead, or behind by more than the downtime plus the retry window | None. |
| The same, with a clock that is behind by less | It cannot be told from two clocks that are ahead. Time is behind by its error, and beyond 10 s no request from a correct clock executes, until it is corrected or a fourth replica starts. |
| All running machines are frozen and no clock counts it, or all start with a slow majority | It looks like a step of all clocks. Beyond 10 s no request executes, until all replicas are stopped and started. |
| All start with a fast majority | Holds expire early. Beyond the retry window no request executes, until the lead is waited out or a rewound backup is restored. |

Later changes: [minority-of-clocks-sets-cluster-time.md](minority-of-clocks-sets-cluster-time.md),
[upgrade-moves-cluster-time-ahead.md](upgrade-moves-cluster-time-ahead.md) and [correct-clocks-and-nothing-executes.md](correct-clocks-and-nothing-executes.md).

## The way back

An offset between timestamps and the state machine's time would repair a lead in place, but it must change at one position of the order
for all keys, and the log orders only conflicting commands. `rewind-backup` needs no protocol change. It shifts the expiries by the lead, so
an expired hold stays expired. The jump has dropped deduplication entries, so [their IDs stay expired](rewind-executes-request-twice.md).
