# Runs of the promise check

## Release 0.5.0

All with `--seed 1 --catalog --readers 2`.

**Commit 58c5479d, `--faults all`, failed.** Its 16 cores were shared, at a load average of 55 to 249. 281,605 calls showed no wrong answer, but the run was aborted in its last fault, before the final reads.

| Violation | Count | Cause |
|---|---|---|
| `WRONG_BACKUP` | 7 | The backups were right. `export-backup` printed a notice before it had flushed its rows, and the check reads both streams from one file. Fixed. |
| `RESTART_FAILED_REQUEST` | 25 | Each was an unknown outcome at a reader that the check had paused or cut off. The check now allows exactly those. |
| `SLOW_ANSWER`, up to 7.3 s | 52 | At load averages of 164 and 249. Not traced further. |
| `RUN_ABORTED` | 1 | A restarted learner voted after over 60 s, of which it took 25 s to start and read its files. |

**Commit 0a779e2a passed** the faults that had violations, and both changes of members, on 12 cores of its own: `backup-during-partition`, `rolling-restart`, `one-way-cuts`,
`remove-paused-member` and `shrink-and-grow`. It had 91,445 calls, and the slowest answer took 1.9 s.

## Release 0.4.0

On commit 702e484 of 0.4.0, one run of `--seed 2 --faults all --background-rate 400000` passes on 24 cores, with 432,294 calls and a slowest answer of 2.3 s.
It takes 15 minutes, and its checks about as long again.
On commit 26c5ab0, the separate checker of an independent tester (a model) passed one record of 30 million commands at 400,000/s. It had an outage, a partition, a slow disk,
a kill of all five and a rollback, and the slowest answer with a quorum took 3.0 s.

The other results under load predate hedging, relaying, the admission controller and release 0.4.0. Eleven seeds at 100,000 background commands/s and twelve at 60,000 pass on virtual machines with 8 cores, as do `kill-all-for-each-quorum`
and `slow-laggard`. The slowest answer took 2.7 s.
