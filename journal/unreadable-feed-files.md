# One failed read or write disables a feed

**Found by** testers and a code review (models).

| Trigger | Effect | Fix |
|---|---|---|
| `EIO` in an index, a header or a scan at the start | The feed never opened. | The index is rebuilt. Another file becomes a gap, and is tried again. |
| A full or read-only disk at the start | Sealing the last segment failed, so the feed served nothing, and retention could not free space. | The index stays in memory until it can be written. The floor applies before it is saved. |
| A temporary error, such as `EMFILE`, in the open segment | The page counted as damaged until a restart. Without peers the answer was 410, and the floor could rise above it. | Each failed page is tried again, at doubling intervals. Only a wrong checksum or a missing file can count as lost. |
| An unreadable index later | No gap, so no peer replaced it. | The segment is a gap until the index is rebuilt. |
| A hung disk | No alert. Four queries took all of the feed's threads, and a replay before the start never asked the peers. | A writer without progress for 5 s counts as failing. Reads run on other threads, and fail after 5 s. |

The cause is the same: only a wrong checksum was expected. A scan that meets `EIO` drops the whole file and not its rest, since a truncated index would make a temporary error permanent.

**Cost.** A read from the disk changes threads twice. On busy cores, the median query for a seat's owner rose from 0.8 ms to between 1.4 and 2.6 ms.

**Not changed.** A start still reads every index, which takes time but loses nothing.

**Tests.** `FeedDiskFaultTest`. The earlier tests could only flip bits or replace the directory with a file; `FaultyDisk` now fails single operations.
