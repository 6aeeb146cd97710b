# Applying the feed to a backup

## Problem

A read replica and a restore to a time both start from a backup, which reflects everything through its watermark and some later
commands. The feed delivers those again. Numbered seats tolerate that, but a counter of general admission does not.

## Options

| Option | Verdict |
|---|---|
| Execute the successful commands again | Wrong. A failed command or a read with a later timestamp can have ended a hold. Each change is applied with its recorded result instead. |
| Skip by the cart's version | Not built. Imports and dropped carts would each need a rule. |
| Store the executed commands above the watermark in the backup | Not built. They are named by instance and index, which the feed does not have. |
| Pass the changes through the backup's deduplication table | Chosen. It skips exactly those, and also records the new request IDs, so a retry after a restore gets its first result. A read replica drops the table at the horizon. |

`RandomHistoryTest` compares the result with the live state at 15 times, from 15 backups, with timestamps up to 3 s out of order.

## Notices of expired holds

An expiry is no command: any later command clears the hold, a read or a failure too, so neither the feed nor the state records it.

| Option | Verdict |
|---|---|
| A command that expires holds | The right place, but every command that reclaims a hold would have to report it, which changes the state machine and its results. |
| A tracker in each replica, writing a second feed | It would also serve HTTP. Its memory grows with the open holds, outside any budget of a voter. A read replica could afford it. |
| An index by deadline | No state, but one page to decode per hold, to learn whether it was bought. |
| A tracker in the client | Chosen. The server only ends a batch at the saved cursor, so that the client can rebuild what it knew there. |

A notice waits 2 s, because the rank of a purchase of numbered seats can exceed its timestamp, and so the expiry. That margin is
not a proven bound: it takes a chain of commands that each execute before an earlier one.
