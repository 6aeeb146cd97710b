# Starting replicas execute by their wall clocks

**Found by** a developer (a model), with simulator seed 8006378. Four clocks stepped 24 minutes ahead, and all replicas restarted. One executed a
command 861 ms before its timestamp, before any replica had set its cluster time.

**Cause.** A command executes once a majority has reported nearly its timestamp. Until a replica has set its time, it reports its wall clock and compares
with it. Three starting replicas with fast clocks therefore confirmed each other, even while they waited for running replicas with the correct time.
A command that was stamped ahead could then find a hold expired early.

**Fix.** Until its time is set, a replica executes only through 100 ms after the stored time.

**Cost.** A starting replica executes later commands once a peer has reported a later stored time, or its own time is set. It admits none before that anyway.

**Test.** `ClockEvidenceTest.restartedMajorityWithFastClocksExecutesNothingBeforeItHasClusterTime`; it executed a command 255 ms early before.
