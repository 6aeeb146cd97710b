# The warm-up filled the disk and deleted a user's directory

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** With 24 MiB free, every start exited with 1 and `No space left on device`, after which the space was free again. The warm-up also deleted any
directory named `warmup` in the data directory.

**Cause.** Its three disposable replicas write to the real replica's disk, and nothing checked the free space. Its directory had a name that a user
could choose too.

**Fix.** Before each cluster and each round of 1 s it requires 1 GiB of free space, and otherwise ends with a warning. Its directory is
`warmup-CLUSTER_ID`. A temporary directory was rejected: it can be on the same disk or in memory, and each kill would leave one behind.

**Cost.** Below 1 GiB of free space the first seconds of load are slow. A `warmup` directory that a killed earlier release left is no longer deleted. A
per-user quota does not show as missing free space.

**Test.** `WarmupDiskTest`. The tester's script, on a tmpfs of 24 MiB: 2 of 2 starts exited before the fix; afterwards 2 of 2 served, with at most 412 KiB in use.
