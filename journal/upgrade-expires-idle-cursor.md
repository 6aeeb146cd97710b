# The upgrade steps expire the cursor of an idle `watch`

**Found by** an independent tester (a model), in three of three clean upgrades. The new `watch` exited with 6 at the old one's last cursor. No command was lost.

**Cause.** The old `watch` prints no cursor while idle, and the replicas save a snapshot after the clients have stopped. After a restart, the feed begins at that snapshot.

**Fix.** The steps in CHANGELOG.md keep consumers running, and start `watch` anew before the clients. The new release cannot accept that cursor, since a snapshot of 0.3.0
does not show that nothing executed after it. The new `watch` [prints idle cursors](feed-consumers-lose-retained-commands.md).

**Test.** None in the repository, because the fault is in the released program.
