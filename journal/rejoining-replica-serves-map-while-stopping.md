# A rejoining replica served a seat map while it stopped

Found by an independent tester (a model). Between SIGTERM and its exit, a replica with a rolled-back disk showed a sold seat as held.

**Cause.** The map was refused in the state `REJOINING`, which `STOPPING` replaces. Similarly, the ports open a moment before `ReadSide`
gets the replica's status, and it assumed `STARTING` meanwhile, also for a rejoining or diverged replica.

**Fix.** A stopping replica serves no map. While the status is unknown, it serves neither map nor feed.

**Cost.** Map readers fail over up to 3 s earlier in a restart.

**Test.** `SeatMapServiceTest.servesNoMapUnlessTheReplicaIsKnownNotToRejoin`.
