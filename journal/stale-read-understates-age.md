# Stale reads understated their age

Found by testers (models) on 0.5.0.

**A resumed voter** served 15 s old seats with `stalenessMs` 1, after a pause that its monotonic clock omitted. The age came from cluster time alone, which catches up only after a round of samples.

Taking the later of cluster time and the wall clock, as readers do, would make a voter with a fast clock refuse bounded reads for as long as the clock is wrong, and all voters after a common step.
So the replica subtracts the wall clock's *confirmed* lead. A new gain counts as elapsed time until a majority has echoed a later sample without being ahead.
It costs an overstated age for one round trip after a step of the wall clock. Readers still get plain cluster time, since they keep the highest value that they see.

A machine that is cut off, and whose clocks both stood still, has no evidence of the pause. No fix is possible there.

**Nor has a connected one, until it has read its peers' messages.** A later tester (a model) paused a voter for 10 s with both clocks. Reads up to 67 ms after the resume stated 201 to 416 ms, on three of three voters.
Under load, one 1,055 ms after it stated 2,479 ms at an age of 2,989, since the queued heartbeats are read oldest first. The manual had excepted only a machine that is cut off.

For the first reads, the process is in exactly the state that it would have without the pause. Only a round trip for each read could tell the two apart, which is what a stale read exists to avoid.
`PresentTimeTest.pauseThatBothClocksOmitIsKnownAtOnce` is expected to fail.

**The later reads** took the stored time of the last handled heartbeat as the present. A queued heartbeat shows that there was a pause, but not how long it was. `PresentTime` now inspects heartbeats as they
arrive, before the protocol's queue. Once a stored time is 100 ms ahead of both own clocks, it adds a year to the age, until a majority has echoed a later heartbeat without being ahead. Bounded reads get 503 meanwhile.

These are the times of the last understated read after the resume, with five processes, 10,000 commands/s and pauses of 3 to 6 s. The host had about four runnable threads per core.

| Paused replica | Before | After, in two runs |
|---|---|---|
| First; the cluster kept up | 570 ms | 67 ms, and none |
| Second; overloaded | 1,097 ms | 490 and 523 ms |
| Third; overloaded | 1,350 ms | 1,229 and 3,633 ms |

So it gains nothing while the queue arrives no faster than it was sent. A log of the last run showed that: for over 1 s, no heartbeat was ahead of the replica's clocks. Its inputs are then those without a pause.

| Option | Result |
|---|---|
| Detect the pause in the core | Built first. It waits for the protocol's queue as well: 58 ms, none and 1,459 ms in three pauses. |
| A peer's cluster time or monotonic clock as evidence | One jumped clock would make all replicas refuse bounded reads. In the log, those times were not ahead either. |
| Peers that report no recent heartbeat of this replica | In the log, that delay reached 600 ms only after 0.9 s, and overload alone had caused up to 260 ms before a pause. |
| Send the newest heartbeat ahead of the transport's queue | Not built. It needs a second stream per link. |

**Cost.** One type check per received message, and two clock readings per heartbeat; not measured. A replica that detects a pause and is then cut off states the year until it is connected again.

**nginx** served answers 2 s old to a caller with `maxStalenessMs=500`: the replica sent `max-age=1` whatever the bound was, and nginx counts whole seconds. An answer with less than 2 s of
margin now has `no-cache`. nginx cannot compute an age, so the shipped configuration adds the upper bound `Age: 2` to hits, and passes requests with `Seatlog-Min-Epoch` on.

The simulator checks cluster time, but has no stale reads. Tests: `PresentTimeTest`, `ShortcutTest`, `ProxyConfigurationTest`.

## A start with a slow clock

**Found by** a tester (a model). A learner restarted with a clock that was 60 s slow, reached no voter, and showed a sold seat as free, with an age of 0. A voter in that state called its old feed current.
Until the peers give the time, the present was the own wall clock. Only the voters' reads had a guard, by the state `STARTING`, which a learner does not report.
`PresentTime` now treats that time like a pause of unknown length, which covers every read. Its test is `PresentTimeTest.slowClockUnderstatesNoAgeUntilThePeersGiveTheTime`.
