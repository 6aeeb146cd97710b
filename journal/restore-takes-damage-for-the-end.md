# `advance-backup` takes damage for the end of the feed

**Found by** testers (models). After a truncated copy of an archive, or one flipped bit in a replica's open segment, `advance-backup` exited with 0 and 13 of 20 sales.
`backup-feed` called an archive with a damaged page complete, and never fetched it again. By reading, both ignored a `diverged` marker.

**Cause.** The tools opened segments as a replica does: end at the first damage, trust an index, and let peers fill the rest. A restore has no peers.

**Fix.** `FeedDirectory` collects the evidence of a later end: an index that reaches further or has lost its segment, unreadable bytes that no later file supersedes, and an
archive's new `archive.span`. Without `--time`, any of these is an error. `backup-feed` reads every page, fetches the damaged ones, and fails on any gap or more than f silent replicas.

- Telling a torn write from damage by searching for later valid blocks cannot work for the last block. So a torn write is an error too, which `--time` resolves.
- The indexes alone were not enough: opening the store replaces the index of a truncated segment, and a failed repair then left a shorter, "intact" archive. The span is written first.

**Cost.** Each `backup-feed` reads and decodes the whole archive.

**Limit.** A replica's directory, or an archive of 0.5.0, that has lost its last segment together with its index leaves no evidence.

**Test.** `FeedArchiveTest`. The earlier tests damaged only replicas' feeds, which peers repair, and the simulator runs no tools.
