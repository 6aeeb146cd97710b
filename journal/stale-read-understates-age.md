# Stale reads understated their age

Found by testers (models) on 0.5.0.

**A resumed voter** served 15 s old seats with `stalenessMs` 1, after a pause that its monotonic clock omitted. The age came from cluster time alone, which catches up only after a round of samples.

Taking the later of cluster time and the wall clock, as readers do, would make a voter with a fast clock refuse bounded reads for as long as the clock is wrong, and all voters after a common step.
So the replica subtracts the wall clock's *confirmed* lead. A new gain counts as elapsed time until a majority has echoed a later sample without being ahead. The stored time is a second lower bound,
for a pause that both clocks omit. It costs an overstated age for one round trip after a step of the wall clock. Readers still get plain cluster time, since they keep the highest value that they see.

A machine that is cut off, and whose clocks both stood still, has no evidence of the pause. No fix is possible there.

**Nor has a connected one, until it has read its peers' messages.** A later tester (a model) paused a voter for 10 s with both clocks. Reads up to 67 ms after the resume stated 201 to 416 ms, on three of three voters.
Under load, one 1,055 ms after it stated 2,479 ms at an age of 2,989, since the queued heartbeats are read oldest first. The manual had excepted only a machine that is cut off.

For the first reads, the process is in exactly the state that it would have without the pause. Only a round trip for each read could tell the two apart, which is what a stale read exists to avoid.
The later reads could be right if the newest heartbeat overtook the queue; that was not tried. `PresentTimeTest.pauseThatBothClocksOmitIsKnownAtOnce` is expected to fail.

**nginx** served answers 2 s old to a caller with `maxStalenessMs=500`: the replica sent `max-age=1` whatever the bound was, and nginx counts whole seconds. An answer with less than 2 s of
margin now has `no-cache`. nginx cannot compute an age, so the shipped configuration adds the upper bound `Age: 2` to hits, and passes requests with `Seatlog-Min-Epoch` on.

The simulator checks cluster time, but has no stale reads. Tests: `PresentTimeTest`, `ShortcutTest`, `ProxyConfigurationTest`.
