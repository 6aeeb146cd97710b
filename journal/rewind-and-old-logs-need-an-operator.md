# What `--trust-clients` and logs before 0.4.0 cannot know

Three documented limits were examined again. The first two stay; the third [is fixed](stale-backup-lacks-last-commands.md).

## `rewind-backup --trust-clients`

A retry of a fast clock's request ID can execute twice. The option applies when the IDs of the coming time have executed and their results were dropped.
The backup is then the same file whether a given ID has executed or not, so any rule gives both cases one answer: either every ID of that time is expired, which is the default and an outage, or none is.
`BackupRewinderTest.backupDoesNotShowWhetherAnExpiredRequestHasExecuted` writes both files, and they are equal byte for byte. `retryDoesNotExecuteAgainAlthoughClientsWereTrusted` is expected to fail.

| Idea | Why it fails |
|---|---|
| Take the IDs from the feed | It has only successful commands, and a failed one [is as dangerous](advanced-backup-executes-failed-request.md). It also ends with its retention. |
| Keep every ID, or a filter of them, while the time is ahead | The cluster does not know that it is ahead. Kept always, a filter at 10 bits per ID takes 65 GB per day at 600,000 commands/s. |
| Put the cluster's ID into request IDs | Clients create them as plain UUIDv7, so every existing program would break. |

A restore has a new CA and token, so a retry arrives only if a client is reconfigured and still resends an ID from before the restore.

## Logs of releases before 0.4.0

These did not log whether a peer was idle, and two executions with different results can leave [the same files](offline-backup-invents-sales.md). No program can tell them apart.
The backup omits those commands, and exits with 1; with every directory, `--assume-idle-peers` is exact.
