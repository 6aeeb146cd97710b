# The time between an addition and its promotion

**Found by** independent testers (models), on processes. `member add` writes the members that follow the promotion, under the number of the learners' epoch. Four parts took that for the present.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The only staying member could not rejoin on an empty disk. | The transport rejected IDs that the file lacked and that were below its highest: the replaced voters. | It rejects only IDs that the replica's epoch has removed. | `HandshakeTest.voterReachesReplicaWhoseConfigurationAlreadyOmitsIt` |
| A reader stopped following three healthy voters. | With equal numbers, it preferred the file to the reported epoch. | It prefers the epoch. | `VotersTest` |
| A start with a failed feed disk waited for learners that did not run; on processes, it now serves. | It took its peers from the file. | It takes those of the replayed epoch. | `ReplayedMembersTest` |
| `capacity` succeeded, and a learner with a small heap exited at every start. | Only the next epoch's voters were asked. | Learners must confirm a capacity or version too. | `EpochChangeTest.learnersMustSupportANewVersionOrCapacity` |

**Rejected.** A file with voters and learners would keep the replaced members for good, and a replacement can have the address of its predecessor. A new key for them would stop 0.5.0 from reading the file,
and would not help with the files that it has written.

**Cost.** A replica on an empty or old disk accepts the certificate of a removed member until it hears of its epoch, as one with an old file always did.

**Why no check found it.** The simulator has no transport, file or reader, and the tests on servers started the newcomers at once.
