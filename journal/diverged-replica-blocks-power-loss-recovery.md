# A diverged replica blocked the recovery from a power loss

**Found by** an independent tester (a model), on the build d081118. The script was lost, and the case was reproduced on 80c2b55.

**Symptom.** One of five processes was `DIVERGED` after a bit flip in its heap. All five were then killed, and their markers deleted. The other four stayed
`REJOINING`, with `no answer from tokyo` although it ran. Its own status advised `--trust-disk`.

**Cause.** The two runbooks waited for each other. The one for a power loss needs all five, and a diverged replica sends nothing. The one for
divergence replaced the directory only after a `backup` from the quorum, which exited with 4.

**Fix.** The runbook moves the directory aside first, and compares afterwards; that loses no evidence. The replica's only notice says that peers count
it as down, and names that step. Letting it answer in unanimous ballots was rejected without an attempt: its records were written by a process
that is known to be faulty, or else the quorum is wrong, and both need an operator.

**Cost.** The recovery still needs one action of the operator, and the replaced directory counts among the two disks that may be lost.

**Test.** `DivergenceTest.divergedReplicaNamesTheStepThatEndsRecoveryFromPowerLoss`. On five processes, in the new order, all five served, the backup had both
sales, and `export-snapshot` of the moved directory showed the wrong owner.
