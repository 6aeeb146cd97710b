# A replica's feed without its last segment looked complete

**Found by** a developer (a model), who listed it as a limit. `advance-backup` exited with 0, and omitted up to a day of sales.

**Cause.** Only a segment's own index showed how far a replica's feed had reached, and the open segment has none.

| Option | Result |
|---|---|
| The segments' numbers | They show no missing last one. |
| The replica's checkpoint | It passes ranks that only peers have, and a copy of the feed's directory lacks it. |
| Save the end after every write | Two more fsyncs every 250 ms. |
| **Save it once per segment** | Chosen. Any rank in the last segment shows its loss. |

**Fix.** The writer replaces the file `end` once a segment has passed the end of all others. Without `--time`, a feed that ends before that rank is an error.

**A first version missed restarts.** It wrote the file after a new segment's first sync. A replay starts its segment below the end of the previous one, so the file then named that old end, and the loss of up to a day passed again.
A developer (a model) found that while testing a suspicion about retention, which was unfounded: retention deletes the last segment last (`retentionDoesNotHideOrFeignALostLastSegment`).

**Cost.** Two fsyncs per segment. Release 0.5.0 ignores the file, which stays a lower bound after a rollback.

**Limit.** Files that only 0.5.0 has written have no such evidence, so no tool can tell. A segment that is cut exactly between two blocks equals an older copy.

**Test.** `FeedArchiveTest.deletedLastSegmentOfAReplicaIsNotTheEnd`, with and without a replay. The earlier tests deleted only an archive's segments.
