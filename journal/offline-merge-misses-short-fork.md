# The offline backup missed a fork within 250 ms

**Found by** a developer (a model), as a lead for the time before a seal. A test showed it there, and also without a seal.

**Symptom.** Two clusters run from copies of the same disks. One executes a further command in the 250 ms of the last shared one, and both then stay idle. `backup --data-dir` merged their directories, and dropped that command without an error.

**Cause.** A log was compared with a later snapshot only by whether each checkpoint has an entry in the result sums. The shared command explained the entry.

**Wrong guess.** That a command whose proposal is truncated passes for a seal. Its directory's snapshot then has it in its own sums, which are compared.

**Fix.** The offline execution adds up its results, and compares the sums: at the end of each epoch, and for a directory whose last commit precedes the latest snapshot and is not in that one's log.
The snapshot's sums of the last instances would need no execution, but omit partly executed ones, and so would report false forks.

**Cost.** Such a directory is restored and executed once more, alone.

**Tests.** `OfflineForkTest.rejectsCommitThatSharesItsCheckpointWithACommonOne` and `rejectsSuchACommitBeforeASeal`; `OfflineMergeTest` shows that intact directories still merge. The earlier forks had a checkpoint of their own, and the simulator never forks.
