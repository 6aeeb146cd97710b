# An advanced backup lost a raised capacity

**Found by** a developer (a model), who listed it as a limit. After a restore, the added seats that nobody had held did not exist, and a full catalog refused new events.

**Cause.** `capacity` changes the epoch, and the feed has only commands.

| Option | Result |
|---|---|
| A change in the feed | Every consumer would see it, and cluster version 1 could not have it. |
| Only the current capacity | A restore to an earlier time would sell seats that did not exist then, and could not undo a mistaken raise. |
| **The raises and their times, beside the segments** | Chosen. |

**Fix.** A voter writes the file `capacity`, and its feed reports carry it. So `backup-feed` gets it, and so does a member that joined after a raise.
A damaged file is an error for `advance-backup`, and the next `backup-feed` replaces it.

**Cost.** About 25 bytes per raise in each report. Release 0.5.0 ignores the field and the file. Its feeds, and a read replica's, still give only the capacity that the changes need.

**Tests.** `FeedHistoryTest.advancedBackupHasTheCapacityOfItsTime` and `FeedArchiveTest`. The earlier test required only that the changes fit.
