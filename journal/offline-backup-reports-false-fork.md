# The offline backup refused intact directories

**Found by** a tester (a model). For up to 12 s after `capacity` or `member`, `backup --data-dir` said that the directories of a lightly loaded cluster had different histories.
Once it said that an idle one ended before a peer's snapshot. A backup of one directory, which it advised, can lack the others' last sales.

**Causes.** A new seeded test showed three.

| Refusal | Cause | Fix |
|---|---|---|
| Different histories | A seal is a commit without results, so the result sums have no entry for it. | A seal needs none, if the other snapshot's epoch ends no later than that seal says. |
| Nothing shows that the commands follow the snapshot | A directory without a snapshot of its epoch gets the computed first state, whose empty sums matched no others. | Its log is compared with the other's sums, as in the first epoch. |
| Ends before the snapshot | A log omits idle announcements for up to a second, and trails its peers. | With comparable sums, it may end 2 s earlier. No cluster gets from old copies to a snapshot in that time. |

The second fix drops a comparison of states, which could show a fork in the last second before an epoch's end. The logs of earlier epochs are therefore now compared with the sums of later snapshots, [by their results](offline-merge-misses-short-fork.md).

**Wrong guess.** For the third, I first accepted a directory whose own sums had all its commands. That left 18 of 400 seeds refused.

**Cost.** One more pass over each earlier epoch's commits.

**Tests.** `OfflineMergeTest` merges the directories of a simulated cluster 100 times per seed, and compares the result with the model. All 24 seeds failed before; 400 pass.
`OfflineForkTest` and `EpochReplayTest` have real forks around a seal. The simulator had taken offline backups of single directories only.
