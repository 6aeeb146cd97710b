# Simultaneous snapshots expired a current feed cursor

**Found by** an independent tester (a model) in the code, and shown by a developer (a model). An idle cluster answered one seat read, and was
stopped 0.3 s later, or killed 0.4 s later. After the restart, `watch` exited with 6 at its last cursor in both runs, although it had missed nothing.

**Cause.** After a restart, a replica's feed begins at its snapshot, and a cursor trails by up to 200 ms, or 1.2 s in `watch`. The replicas
stagger their snapshots at the start, but an idle replica kept an overdue snapshot pending. The first command after 10 s of idleness therefore made all
five capture at once, and under load they stayed in step. A stop just after any such snapshot could also have lost commands for the feed.

**Fix.** An idle interval ends like any other, so each replica keeps its phase. Of five replicas that started together, one has a snapshot
from at least 6 s before the last.

**Cost.** The first snapshot after an idle period comes up to 10 s later.

**Limits.** The phase counts from each replica's start, so five separate starts can align by chance. The cursor of a consumer that stopped before
the replicas can expire without a missed command, since a snapshot does not record the time of its last change. Earlier releases still
capture at once: before an upgrade, wait 15 s between the last command or read and the stop.

**Test.** `CompactionTest.snapshotsStayStaggeredAfterAnIdlePeriod`.
