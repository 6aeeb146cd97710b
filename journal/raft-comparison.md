# The comparison with Raft

## Problem

A leaderless log is worth its complexity only if it beats a well-tuned Raft on the same work. An earlier measurement of
SOFAJRaft 1.4.1 gave p50/p99 of 234/320 ms at 400,000 commands/s, and 264/692 ms at 2,000,000/s. It had an array as its
state machine, and no deduplication, snapshots or checker, so it cannot be set beside seatlog's figures.

`bin/compare-raft` runs both systems alternately, each time on a new cluster. The module `peer-benchmark` replaces only
the `CommandLog`. Front end, `CommandApplier`, `SeatInventory`, transport, WAN delays, JIT warm-up, load generator, seeds
and checker are the same code.

## Decisions

| Subject | Choice | Reason |
|---|---|---|
| Leader | virginia; the others have election priority 0 | Its quorum round trip is the shortest, 115 ms |
| Entries | Each replica sends 1 ms of its commands to the leader, which adds the timestamp | Five entries per millisecond at any high rate |
| Replies | The origin answers when it applies the entry | The commit index reaches it when the leader's results would, and no result crosses the WAN |
| Low rates | The leader proposes an empty entry after 5 ms without one | JRaft otherwise sends the commit index with the next heartbeat |
| WAN | JRaft's RPC interfaces over seatlog's `Transport` | The same delay code and sockets. A proxy would cost only the peer two more copies and their CPU time |
| Pipeline | 8,192 requests and 64 MiB in flight per follower | The default of 256 requests covers a quarter of the round trip to sydney |
| Log | RocksDB with fsync, no compression, eight memtables | See below |
| Snapshots | seatlog's incremental `SnapshotStore`, every 10 s | Files in JRaft's snapshot directory would rewrite the whole deduplication table each time |
| JVM | seatlog's options and heap sizing | A larger fixed limit came first. On a virtual machine it would charge only the peer for the first touch of that memory |

The peer is a benchmark and not a service. It has no failover, takes no network or disk faults, and cannot send a
snapshot, so a follower that falls behind the retained log never serves again. These omissions cost it no speed.

A Raft whose followers broadcast their votes would commit sooner in the distant regions: the latency model gives it a p99
of 225 ms instead of 315 ms. That is another protocol than JRaft's, and the ratios say nothing about it.

## Measurements

All are single runs of the `onsale` workload on 32 cores **that other jobs were using**, at a load average of 38 to 79.
They show that the peer can reach the earlier figures. They rank the options only roughly, and are no basis for a ratio.
Commit d387e12 has the switches for the options.

| Rate/s | Option | Measured | Idle cores before the run | p50/p99 (ms) | Replica cores |
|---|---|---|---|---|---|
| 2,000,000 | **Tuned RocksDB**, no JIT warm-up | 10 s | 53% | 260/452, check clean | 14.0 |
| 2,000,000 | Tuned RocksDB | 30 s | 25% | overloaded | |
| 2,000,000 | Tuned RocksDB, leader proposes once per ms, no JIT warm-up | 10 s | 64%, then a run queue over 100 | overloaded | |
| 2,000,000 | Default RocksDB, leader proposes once per ms, no JIT warm-up | 10 s | 24% | overloaded | |
| 2,000,000 | `RocksDBSegmentLogStorage` | 10 s | 38% | 332/1,750, check clean | 14.2 |
| 3,000,000 | Tuned RocksDB | 10 s | 10% | overloaded | |
| 400,000 | Tuned RocksDB | 15 s | 50%, then 6 to 20% | 265/716, check clean | 6.5 |

The best second of the first run had 238/329 ms, and the segment log's had 257/378 ms. The machine wrote 0.6 to 1.0 GB/s
during the first, and up to 1.7 GB/s with the segment log. JRaft's two other logs, `java-log-storage-impl` and
`bdb-log-storage-impl`, could not be resolved in version 1.4.1.

## Wrong guesses

- **The peers' priorities pin the leader.** JRaft overwrites a node's own priority with that of its `NodeOptions`, and
  tokyo won the first election.
- **A best-effort transport can stand in for TCP.** JRaft sends a backlog at once, and the transport drops what exceeds
  its queue, which then costs an RPC timeout. `RequestWindow` supplies the backpressure. The risk was found by reading
  the code after an overloaded run; its share in that run was not measured.
- **Load before the measurement is enough of a warm-up.** Most runs at 2,000,000/s were 4 to 6 s behind when the
  measurement began, and the clients' retries then kept them overloaded. The peer now runs seatlog's JIT warm-up, which
  compiles the shared per-command code but not JRaft. Its gain by itself was not measured.
