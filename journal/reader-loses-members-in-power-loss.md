# A power loss emptied a reader's file of members

**Found by** a tester (a model), on XFS and on ext4 with `noauto_da_alloc`.

**How it showed.** A reader had followed the replacement of all its configured voters. It lost power 5 s after a later change of capacity, found its file `members` empty, and stayed `STARTING`. Its log blamed the memory.

**Cause.** It renamed an unsynced file over the previous one.

**Fix.** It replaces the file durably, as the feed does its own, at two syncs per epoch. A wrong checksum is reported as one.
The other renames were read: they are synced, or concern the markers in memory and the reader's cached backup, which is verified and can be fetched again.

**Test.** `DurableOutputTest`, which had traced only the commands. Without the fix, it reports the rename of an unsynced file.
