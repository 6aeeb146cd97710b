# The pid files of a copied cluster directory named the original's processes

**Found by** a developer, who followed a lead.

**Symptom.** A copy of a running local cluster counted the original's replicas as its own, so that its faults would have been sent to them.

**Cause.** `PidFile` compared only the replica's name with the command line.

**Fix.** It compares the process's `--data-dir` with its own directory. That also replaces `PidFile.isInUse`.

**Cost.** Without `/proc`, a relative `--data-dir` cannot be compared, and is accepted.

**Test.** `LocalClusterTest.ignoresThePidFilesOfACopiedDirectory`.
