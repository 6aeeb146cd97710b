# A dead machine that booted again displaced its replacement

**Found by** an independent tester (a model), who followed "Change an address" and started the old machine between steps 4 and 5. The
replacement stayed `REJOINING` for over 120 s in two of two clusters, and `status` suggested `--trust-disk`. The other four served, and no data was lost.

**Cause.** Both copies have the replica's name and a valid certificate. A superseded process takes the next incarnation, as it must
after a disk loss, and the peers that still had the old address answered only the old copy. The runbook did not rule out the old machine's start.

**Fix.** Only the runbook: step 4 now fences the old machine. Stopping the old copy, or restarting the remaining peers, ended the state.
Two running copies of one replica remain outside the fault model, so there is no test.

**Not shown.** Two copies that choose an incarnation within one round trip could choose the same one, and both vote. Two tries showed no damage.
