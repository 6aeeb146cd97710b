# Late outcomes beside a faulty minority

## Seeds 675184 and 899128

The simulator found both. They later passed with no named fix. They still fail at 4f8cda9 and 8dab423, where the traces show one pattern,
just after a restart of all replicas:

| | 675184 | 899128 |
|---|---|---|
| The two other replicas | 60% loss, and 2,000 bytes/s into one | 60% loss |
| A faulty coordinator's prefix stands still at one healthy replica for | 2.5 s | 3 s |
| Its peers get the decision first, and truncate it with a retention of | 20 KB | 0 |
| It installs a snapshot, after the heal | 3.3 s | 4.0 s |

The first attempt thus ended unknown, and the retry waited for a faulty prefix again. In 675184 the command had executed at both healthy peers
after 2.2 s. The default retention of 256 MiB needs no snapshot here.

No fix is known to address this pattern. `FaultyMinorityTest` scripts the faults of each seed, and forces the missed decisions and the snapshot.
These tests pass, but are no proof of a fix: at the old commits, the same faults passed 150 of 150 runs each without the restart, and
failed once in an unfinished search with it.

## Two crashes beside a full laggard: open

A [full laggard](bounded-memory.md#the-laggard) does not vote. If two other replicas then crash, new commands are refused in time. Those that
were proposed before contact ended cannot be refused, since the crashed replicas may have accepted them. They stay unknown until the laggard has its
snapshot or a replica returns.

A fix needs a reserve in the laggard's store for deciding open instances, and a signal that stops admission while it is used. It has not been built.
`FaultyMinorityTest.proposedCommandsAreDecidedWhileTheQuorumNeedsAFullLaggard` is expected to fail.
