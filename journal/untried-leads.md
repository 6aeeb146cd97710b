# Leads on lost data and wrong answers

Independent testers (models) left these suspicions about the build d081118. Other such testers tried them on real processes of 0.4.0.

| Lead | Result |
|---|---|
| A stale manifest at a rollover loses an acknowledged vote | Held in four variants, with two starts each. |
| A stale marker under another marker root or user ID, or of a moved directory | Held, in one run each. The user who gave `--trust-disk` was root. |
| A full disk during a diverged replica's final snapshot | [The export lacks the fault](final-snapshot-omits-difference.md), and now says that it can. |
| The datagram key changes at 4 GiB on a running cluster | Held through 5,000 MiB among three embedded processes. |
| A backup's cursor has expired when it is used | `watch` exits with 6, which is true. |

The others have their own entries: [unsynced directory entries](unsynced-directory-entries.md),
[a restore after removing only the log](interrupted-restore-serves-another-backup.md), and
[a snapshot that overwrites wrong results](snapshot-overwrites-wrong-replica.md) after a long absence or during a divergence.
