# `advance-backup` takes damage for the end of the feed

**Found by** testers (models). After a truncated copy of an archive, or one flipped bit in a replica's open segment, `advance-backup` exited with 0 and 13 of 20 sales.
`backup-feed` called an archive with a damaged page complete, and never fetched it again. By reading, both ignored a `diverged` marker.

**Cause.** The tools opened segments as a replica does: end at the first damage, trust an index, and let peers fill the rest. A restore has no peers.

**Fix.** `FeedDirectory` collects the evidence of a later end: an index that reaches further or has lost its segment, unreadable bytes that no later file supersedes, and an
archive's new `archive.span`. Without `--time`, any of these is an error. `backup-feed` reads every page, fetches the damaged ones, and fails on any gap or more than f silent replicas.

- Telling a torn write from damage by searching for later valid blocks cannot work for the last block. So a torn write is an error too, which `--time` resolves.
- The indexes alone were not enough: opening the store replaces the index of a truncated segment, and a failed repair then left a shorter, "intact" archive. The span is written first.

**Cost.** Each `backup-feed` reads and decodes the whole archive.

**Limit.** A directory that only 0.5.0 has written leaves no evidence if it loses its last segment together with its index. [Later replicas do](lost-last-segment-is-taken-for-the-end.md).

**Test.** `FeedArchiveTest`. The earlier tests damaged only replicas' feeds, which peers repair, and the simulator runs no tools.

## The end of the disks is taken for the present

A reviewer (a model) filled every feed disk, and sold 400 more seats. `backup-feed` exited with 0, and the advanced backup had 10 of 410 sales.
The command derived the archive's span only from the replicas' disks. Even a healthy disk trails the acknowledgements by up to 250 ms.

`FeedFlusher` now reads the replicas' cluster time, adds the 100 ms by which execution may lead it, and requests writes until one disk is complete through that time.
If the archive then ends earlier, the exit code is 1. It uses only fields that 0.5.0 sends.

- Failing on a replica's report of a write failure would miss a stalled feed, and fail needlessly while another replica writes.
- The operator's clock can differ from the cluster time.

It costs a few polls of 100 ms, and 10 s with replicas of 0.5.0, which state no complete time. A cluster without a quorum now gives 1, since its feeds do not advance.
The test is `BackupFeedCommandTest`; the earlier tests repeated the command until the archive was long enough.
