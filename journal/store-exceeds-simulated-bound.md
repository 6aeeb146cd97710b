# A full laggard took another laggard's backlog in a recovery

**Found by** the simulator, with seed 21036305 on release 0.4.0: one of seven replicas retained 177,527 bytes, against a bound of 176,193.

**Cause.** Three replicas were full laggards. One was told to recover a coordinator, and another answered with the proposals that it held, of which three were new
to the first. A recoverer stores the proposals in each reply. Pulls and vote requests between laggards were limited already, and this third path was not.
The excess of 0.8% suggested a bound that was merely too tight, which was wrong: in the script, one reply adds 10%, and only the other laggard's store limits further ones.

**Fix.** A laggard that ignores more than f peers drops recovery replies. Its recovery could reach no quorum anyway, so no progress is lost.

**Rejected.** Dropping them whenever it needs a snapshot. While peers use its reserve, another laggard's reply can be part of the only quorum.
In that case, and if it ignores at most f peers, a recovery can still add what the other laggards hold.

**Test.** `BoundedStateTest.fullLaggardTakesNoBacklogFromAnotherLaggardInARecovery` scripts it.
