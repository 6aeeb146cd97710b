# Bounded memory beside a slow replica

## Problem

A replica that needs a snapshot cannot execute, but keeps storing every new batch. Its source keeps the same batches, since they must follow
the snapshot. In release 0.3.0 neither had a limit. At 400,000 commands/s, with a 4 GiB heap and 13.2 MB/s into the laggard, which is
little more than the load, both ledgers grew by 12 MiB/s. After 185 s they held 2,047 and 2,107 MiB, the RSS was 4.4 GiB, and the run was ended.

## The source

| Option | For | Against |
|---|---|---|
| No pin | Least code | A laggard that has dropped messages finds them nowhere if the transfer outlasts the retention, 8 s at 1,000,000/s. Not built. |
| End the transfer at a limit | Frees the snapshot too | The laggard may hold everything above the snapshot, and only it knows. Not built. |
| **Truncate at the limit, and let the laggard decide** | One more truncation rule | The source stays at its limit while the laggard keeps trying |
| Serve the batches from the log | No heap | Moves the pin to the disk, which needs a limit too. See [catch-up](catch-up.md). Not built. |

The pin used to end 10 s after the last request for a part. A laggard that was full must pull the whole duration of the transfer
afterwards, so the pin now lasts while its decided watermark advances.

## The laggard

| Option | For | Against |
|---|---|---|
| Drop the oldest instances | It could keep voting | It may hold the last vote or batch besides one peer's. Unsafe. |
| Refuse all proposals at the limit | Simple | Deadlocks if the ledger is full of undecided instances, or the gap can still be pulled |
| Refuse those of peers that have truncated above its *executed* watermark | Also bounds a slow executor | Such a peer's snapshot can be below the decided watermark, and is then never installed |
| **Ignore peers that have truncated above its *decided* watermark** | Equals message loss, so it is safe. The snapshot of any ignored peer ends it | It does not vote meanwhile |

Only the last was built. It has a price: if two other replicas fail while the laggard is full, the cluster reports `NO_QUORUM` until the transfer ends,
which takes 18 minutes for 530 MB at 500 KB/s. It does end, since a cluster that admits nothing truncates nothing more.

The limit is a quarter of the heap. A rejoin at 1,000,000/s needed 995 and 1,144 MiB here, and the 44 s measured between machines would need
1.4 GB, so that rate needs a heap of 6 GiB. The maximum of 3 GiB keeps the padded log below 12 GiB.

## Measurements

One run each, on one machine. Other work kept its 32 cores overloaded during the second row and the last two. The last two refused commands before the restart too.

| Commands/s, heap | Laggard's link | Peak ledger of source, laggard, MiB | Outcome |
|---|---|---|---|
| 400,000, 4 GiB (`slow-laggard`) | 13.2 MB/s for 100 s | 1,023, 1,241 | Notice within 25 s. Serves 19 s after the limit ends. No refusal, slowest answer 717 ms, RSS 3,731 MiB |
| The same, at a load average of 95 | The same | 1,024, 1,276 | Serves after 33.5 s, which misses the scenario's 30 s: the queue overflowed while it executed the backlog. No refusal |
| 400,000, 3 GiB | 13.2 MB/s for 134 s, then 62 MB/s | 767, 767 | Restarts the transfer while full, and serves within 25 s of the change |
| 400,000, 4 GiB | 500 KB/s for 36 s | 256, 45 | Notice within 25 s. Serves within 20 s after the limit ends |
| 1,000,000, 8 GiB, twice | 75 MB/s | 850, 1,144; 616, 995 | Rejoins without a notice |

The laggard's 1,241 MiB came after the installation: it accepts proposals again, and up to 256 MiB of them queue behind the backlog that it executes.

Without the two limits, 8 of the first 600 simulator seeds fail `BOUNDED_STATE`.

## Wrong guesses

- **Limiting batches bounds the disk.** Limits, reservations and Nops are 19 records a second, each padded to 4 KiB, and a log is only truncated
  from its start. So records count too, and an ignored peer's limit is not stored. A replica without any peer still logged its own limit every 400 ms.
- **A transfer can simply restart.** At one pack per second, 63 transfers started within 110 s and none finished. The old window delayed the new first part beyond
  its timeout, and each new request replaced the snapshot whose first part was queued. Any large part now counts as progress, and a source
  answers a repeated request with the same snapshot. Counting unanswered requests at the laggard was tried first, but it then waited for those that were lost.
- **A ledger never exceeds its limit.** A restart replays the whole log, and a peer can pull that. The simulator's check failed on both before it allowed them.

## Everything that a peer can make grow

S is the staleness bound, and W the executed watermark. Bold bounds are new.

| State | Bound |
|---|---|
| `Ledger`, executed instances | 30 s or 256 MiB; **the ledger limit** while pinned |
| `Ledger`, a laggard's backlog | **The ledger limit**, or what a peer that has truncated none of it holds |
| `Ledger`, instances above every replica's W−S | Admission, which ends at a lag of 2.5 s |
| `CoordinatorLog.decided` and `known` | **Count towards the ledger limit** |
| `CoordinatorLog.conflicts`, cached keys, `DependencyGraph`, the executor's tables | Entries only for instances of the ledger |
| `acceptedNopBallots`, `IntervalTally`, `Recovery.wellWitnessed` | Entries above the decided prefix; at a laggard, **until its log is full** |
| `Learner` tallies and early decisions | **250,000**, and one per stored proposal |
| `Proposer` rounds and requests | The own undecided instances. An obsolete request leaves once it is overdue |
| `Submissions`, `PendingSubmissions` | The admission window, and a deadline of at most 5 s |
| `RecoveryBallot` | One per coordinator, with one answer of 8 MiB per replica |
| `Abstentions`, `CatchUp` pulls | One entry per coordinator and peer |
| `Admission` samples | 2.5 s |
| `SnapshotSender` | One snapshot per peer, until 10 s after its last request |
| `SnapshotFetcher` | One snapshot, and 512 requests |
| `Inbox` | 64 MiB, **with the batches in answers to Recover** |
| Queues of the protocol, log and executor threads | 256 MiB in all; 32 idle heartbeats |
| Snapshot thread | One own snapshot and one of a peer |
| Log of a current replica | One snapshot interval |
| Log of a laggard | **The ledger limit, and one record per KiB of it** |
| Log of a replica that is cut off | **150 limit requests** of each replica on its side |
| `SendQueue` | Per peer 32 MiB or 1 s, and 80 MiB or 5 s for `BULK` |
| Write buffers, `FrameDecoder` | Per connection 256 KiB and one message; one message |
| Datagram windows, `InboundStream`, `RepairDecoder` | Per stream 16,384 and 24,576 datagrams, and 128 unknowns |
| Inbound connections | One per peer and lane, and the [limit on handshakes](../docs/transport.md#limits-and-failures) |
| `FailureLog` | 256 lines |
| `EmulatedDelivery` | 96 MiB per peer and lane |

## Still open

Replicas that confirm each other's limits but decide nothing, as while they wait for an operator, log those limits without truncating: about 10 KB/s per replica in
contact. Bounding that needs a log that can drop segments from its middle. It was [fixed later](log-grows-without-decisions.md) without one.
