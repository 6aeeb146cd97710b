# A correct replica stayed disputed after a long absence

**Found by** a developer (a model) in the code, and shown on five processes by an independent tester (a model).

**How it showed.** A correct replica went down during a dispute, which the operator then ended by emptying the wrong replica's directory. When
it returned after 21 minutes, it stayed `DISPUTED` and discarded every snapshot.

**Cause.** The emptied replica withdrew its earlier sums only until it had a snapshot. The other ways to end a dispute need sums that
overlap, of which a snapshot has 4,096, or three peers with independent states.

**Fix.** A replica logs the incarnation at which it last lost its state (`StateLoss`), and every report has it.

**Rejected.** Taking a new incarnation and a later transfer as proof of a lost state: a rebooted laggard has both.

**Cost.** One log record type.

**Test.** `DisputeTest.replicaThatMissedTheEndOfADisputeCatchesUpAfterAnyAbsence`.

## After a repair by a restart

If the dispute ended because a restart replayed the fault away, the absent replica still stayed `DISPUTED`. It may be the last correct
one, so it must see its own sum in a peer's state, and no peer had that checkpoint any more.

**Fix.** Snapshots [retain the sums](snapshot-overwrites-wrong-replica.md) around each replica's last report. On three processes, the replica
now serves after an absence of 18 minutes.

**Rejected.** A logged withdrawal by the repaired replica: it may have crashed before it heard of the dispute.

**Test.** `DisputeTest.replicaThatMissedTheRepairByARestartCatchesUpAfterAnyAbsence`.
