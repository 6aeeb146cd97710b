# After `advance-backup`, the retry of a failed refund frees a sold seat

**Found by** a tester (a model). A refund got `NOT_PURCHASED`, and the seat was then sold. In the restored cluster, the refund's retry succeeded.

**Cause.** The feed's segments have only successful commands, so the replay stored no result for the others, and their request IDs looked new.

**Fix.** The table records the time through which it was replayed, plus the 10 s by which an ID may be ahead. Below that, an ID without a result is expired. The first result of a
failed command is not recoverable, so the answer is `REQUEST_EXPIRED`. Storing failed commands in the feed would let a sold-out event's holds fill the disks.

The first idea was the rewind's list of expired times. It also hides stored results, which would have taken the first result from a purchase's retry, and broken a second `advance-backup` of the same file.

A tester (a model) then made a cluster of mixed releases diverge: 0.5.0 ignores the new number, and executed the retry. An advanced backup therefore has cluster version 2, which 0.5.0 refuses.
It needs that anyway, since the feed does not record `upgrade finalize`, and the replay can create a state that only version 2 permits.

**Cost.** A cluster from an advanced backup cannot be rolled back to 0.5.0. `advance-backup` waits up to 10 s, so that new IDs are valid when it returns. The applier's snapshot header has one more number, only in clusters from such a backup.

**Test.** `FeedBackupsTest.retryAfterARestoreGetsItsFirstResultOrIsExpired`. The earlier test retried only a successful command, and the simulator restores no advanced backup.
