# A restarting majority misses the running replicas

**Found by** an independent tester (a model). All clocks stepped by an hour, and three replicas restarted while the other two were paused.
All five took the wrong time, and holds expired.

**Cause.** A majority that starts waited only 400 ms for further peers. The tester suspected that distance alone would do: a
connection, a probe and a clock sample take up to six round trips. A scripted test with a delay of 1.2 s confirmed that. So did processes whose two running
replicas resumed 1.5 s after the others had opened their ports: the hold expired in one of three rounds before the fix, and in none after it.

**Fix.** A restarting replica that has sampled no established time waits 2 s for its remaining peers. The simulator has no handshakes, and keeps the 400 ms.

**Cost.** After a stop of all replicas, a start of fewer than all takes 1.6 s longer.

**Test.** `ClockEvidenceTest.restartedMajorityWithWrongClocksWaitsForHandshakesOfRunningReplicas`.

**Not fixed.** With running replicas that stay paused or cut off, the three have the same readings as after an hour of downtime
(`AmbiguousClocksTest`). Waiting for the other two would break the promise that any three serve. The documents now state this condition.
