# A new archive of the feed has a permanent gap

**Found by** a tester (a model), in two ways. No change was lost, but the exit code of `backup-feed` no longer said whether the archive was current.

| Trigger | Symptom |
|---|---|
| Feeds at `feed_max_disk_mib`, under load | 3 of 4 new archives lacked up to 5 s before their first change, in every later run. |
| An old range that no replica has | Every new archive failed, although that is the documented remedy, until retention had passed the gap. |

**Cause.** The repair of [damaged archives](restore-takes-damage-for-the-end.md) recorded the span of everything that any replica offered before it copied, and a span never shrinks.
Retention deleted the oldest part first, or nobody had the middle.

**Fix.** Only the end of the span is recorded in advance. Its start moves back as far as the copy is contiguous. A range before it is missing only while a replica still offers it,
for which the tool asks again after a failed transfer. It still copies what precedes an old gap, and names the gap.
Another tester (a model) found that damage to that earlier part exited with 0. The run that finds it now fails.

Starting at the highest floor of all replicas was rejected: retention passes that too during a long copy. Ignoring every failure before the span would let a broken transfer exit with 0.

**Tests.** `FeedArchiveTest.newArchiveStartsAfterARangeThatNoReplicaHas` and `newArchiveLacksOnlyWhatIsStillOffered`. The earlier tests archived only feeds that were complete and below their limit.
