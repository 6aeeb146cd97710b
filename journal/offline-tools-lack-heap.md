# The offline tools cannot read a state that the replica held

**Found by** a tester (a model). On the replica's own machine, `export-backup` and `backup --data-dir` ran out of heap, and exited with 3, which means another status.

**Cause.** They had the JVM's default of a quarter of the memory, a third of which was the young generation. A replica has half.

**Fix.** The launcher gives them 80%, with a small young generation. If that is too little, they name the heap and the option, and exit with 1.

**Limit.** A merge still holds each directory's checkpoint beside the state, so that of a full replica can need a larger machine.

**Test.** `LauncherTest.offlineToolGetsMostOfTheMemoryAndNamesItsLack`. The earlier tests ran the tools on small states.
