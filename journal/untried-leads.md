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

## Leads about 0.5.0

Testers and a reviewer (models) left these. Most were true, and have entries with the bugs of their kind:

| Lead | Entry |
|---|---|
| A reader's hedge answers `REQUEST_EXPIRED` to an attempt that executed | [Final answers](final-answer-beside-open-attempt.md) |
| A retry in a full catalog gets no result; a second copy of all results; all due carts removed in one step | [The memory account](memory-account.md), [unbounded work](unbounded-work.md) |
| A resumed import trusts a lagging replica's 404 | [Import](import-opens-events.md) |
| A feed that failed to open counts as a copy; a learner copies the whole feed; a transient error counts as damage | [Copies](feed-copies-without-evidence.md), [unreadable files](unreadable-feed-files.md) |
| An archive keeps a damaged page, or ignores the `diverged` marker | [Restore](restore-takes-damage-for-the-end.md) |
| A late purchase yields a sale and a notice | [Notices](expiry-notices-early-or-missing.md) |
| Threads that die silently; exit codes 2 and 143 | [Thread failures](native-helpers-and-thread-failures.md) |
| No `CursorExpiredException` after a removal; HAProxy removes all replicas | [Clients](clients-miss-member-changes.md), [proxies](revoked-token-and-proxies.md) |
| The numbers of events and cart slots | [Slot limits](catalog-slot-limits.md) |

The rest:

| Lead | Result |
|---|---|
| Events still differed between replicas 6 s after a load of wide carts | Seen, and harmless. With five processes and 37,000 commands on carts of 16 events, the held counts of 59 and 64 of 64 events differed while holds were expiring, since the replicas were read one after another. None differed after the last expiry, and the sold counts never did. |
| With a retention of two days, 10 of 144 notices were missing once | Not reproduced, on 0.5.0 or now. 144 holds over three days got 144 notices, with a consumer that changed replicas every hour. The one known way, a history that starts too late, is now an error. |
| A repair leaves damaged chunks that nobody has read | True by reading, as for any unread damage. Each read verifies its chunk, so the next start rejoins as after a damaged disk, and a peer gets no such chunk. |
| A reader recognizes a request ID from the future by the voter's text | True, but `ReadReplicaTest` sends such an ID through a reader, and fails if the two texts differ. |
| A failed write disables UDP segmentation until the link is opened again | True by reading. It costs CPU time only, and a peer's restart opens a new link. |
| `awaitTermination` never returns if closing the log throws | `Replica.close` now completes it in a `finally` block. |
| Removed members that were restarted twice once kept their ports closed for 10 s | Not tried. A removed member serves nothing. |

## Leads about 0.6.0

Testers and reviewers (models) left these. None has been shown to lose data or to answer wrongly, and none is fixed.

| Lead | State |
|---|---|
| A transfer reuses a replica's own chunks, but gives the state its source's lineage. A fault that no result has touched could then count twice among three replicas | By reading. It needs damage that matches its check value, and an earlier copy of that state. |
| A replica without a log can save a peer's snapshot before it has listed its feed's end as unconfirmed | By reading. It needs a wrong result, a feed that outlives its log, and a crash in that moment. |
| `advance-backup` applies an archive's unconfirmed changes without a warning | Seen once. `backup-feed` names them when it copies them. |
| A feed disk that fails during a dispute keeps the outer marker | By reading. A restart then keeps its log until that disk works. |
| `init --backup` accepts a feed disk with the old cluster's segments | Seen. `status` then says that the feed cannot be written. |
| Node.js and Python never hedge a chunked feed page that arrives slowly | By reading; no such page could be produced. |
| `backup-feed --timeout 2s` took 17 s with a lone restarted replica, and once printed a range that ends before it starts | Not traced. |
| HAProxy marked healthy replicas down for over 20 s on saturated cores | Seen once, before [replicas skipped abandoned handshakes](abandoned-handshakes-sustain-overload.md). |
| Bursts of large section maps over HTTP close connections, where gRPC answers `OVERLOADED` | Seen. The memory limits allow it. |
| One restart was not ready within 90 s, at a load average of 250 | No log was kept. |
| A pause with disks for a quarter of the load fails `CLUSTER_TIME` in `LatencySimulation`, seed 5 | By reading, the checker is not told of those slow syncs. |

A checker that was written for 0.5.0 reported six differences, which its model explains. Four exchanges dropped the items of an event that was not on sale, as [they now may](cart-cannot-drop-cancelled-event.md); two were read.
Two ownership answers had the right state, `FREE`, but named an `unblock` as the last change, which that model does not attribute to a seat.
