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
| Entries | Each replica sends 4 ms of its commands to the leader, which adds the timestamp | seatlog's interval at the reference load. The front end reads once per entry, as for seatlog |
| Replies | The origin answers when it applies the entry | The commit index reaches it when the leader's results would, and no result crosses the WAN |
| Low rates | The leader proposes an empty entry after 5 ms without one | JRaft otherwise sends the commit index with the next heartbeat |
| WAN | JRaft's RPC interfaces over seatlog's `Transport` | The same delay code and sockets. A proxy would cost only the peer two more copies and their CPU time |
| Pipeline | 8,192 requests and 64 MiB in flight per follower | The default of 256 requests covers half of the round trip to sydney |
| Log | seatlog's `WriteAheadLog` behind JRaft's `LogStorage`, with reads from memory | RocksDB writes each entry at least twice, and the disk limits the rate |
| Snapshots | Only the changed seats, in seatlog's `SnapshotStore`, every 10 s or 6,000,000 commands. No deduplication table | seatlog [rebuilds its table from the log](request-ids-once.md). The peer gets that gain without its cost, and has no change feed either |
| JVM | seatlog's options and heap sizing | Larger fixed heaps passed no higher rate |

The peer is a benchmark and not a service. It has no failover, takes no network or disk faults, and cannot send a
snapshot, so a follower that falls behind the retained log never serves again. These omissions cost it no speed.

A Raft whose followers broadcast their votes would commit sooner in the distant regions: the latency model gives it a p99
of 225 ms instead of 315 ms. That is another protocol than JRaft's, and the ratios say nothing about it.

## Result

    bin/compare-raft --phases latency --runs 1 --latency-rate R --systems jraft|seatlog

Runs of 60 s on 87e5c4e with the changes of c4820a8, on a 32-core AMD EPYC virtual machine that ran nothing else and had touched
96 GiB of its memory once. Every check was clean. A run passes with a p99 under 1 s and no refusal.

| Offered/s | SOFAJRaft: p99, ms | seatlog: p99, ms |
|---|---|---|
| 400,000 | 321, 322 and 322; p50 234, p99.9 at most 325 | |
| 2,000,000 | 330 and 331; 1,210 on another machine, whose host withheld 6 to 8 cores | |
| 2,250,000 | 404 and 1,045 | |
| 2,500,000 | 673 and 1,128 | 1,047, with 0.7% refused |
| 3,000,000 | | 1,494, with 3% refused |

The earlier figure of 1,000,000/s understated the peer. It later gained from the changes to the shared code, and from seatlog's rule for
earlier snapshots, and passed three runs at 3,000,000/s; see [throughput.md](throughput.md).

**The disk limits both systems.** When the p99 rises, the disk is usually 100% busy at 410 to 610 MiB/s and its queue doubles,
while CPU use stays level or falls and no replica thread averages over 70% of a core. Five threads that write and sync 1 MiB at a time
reach 1,490 to 2,480 MiB/s when they overwrite. On new blocks they reach 1,420 to 1,710 MiB/s for about 12 GiB, and then 420 to 470 MiB/s. A new
cluster's log and snapshot files are new blocks. That test ran once, on the machine with the busy host.

## Tuning

Single runs on two such machines, on b657413 with the switches of b6a34d5. Memory was touched first, except where noted.

| Rate/s | Log | Entry, ms | Other | p99, ms |
|---|---|---|---|---|
| 1,500,000 | RocksDB, no compression, eight memtables | 1 | 45 s; it writes 600 to 1,100 MiB/s | 562 |
| 2,000,000 | RocksDB, memtables of 16 MiB | 4 | 45 s | overloaded from second 24 |
| 2,500,000 | Write-ahead log | 4 | | 518 |
| 2,750,000 | Write-ahead log | 4 | Untouched memory: up to 11 cores of system time, instead of 4 | overloaded from the start |
| 3,000,000 | Write-ahead log | 2 | | 1,646 |
| 3,000,000 | Write-ahead log | 4 | | overloaded |
| 3,000,000 | Write-ahead log | 4 | A pre-touched heap of 10 GiB, soft limit 12 GiB | 1,437 |
| 3,000,000 | Write-ahead log | 4 | A soft limit of 14 GiB | 6,033 |
| 3,000,000 | Write-ahead log | 4 | Only the last 3,000 entries keep their data in memory | 877; overloaded in a second run |
| 2,500,000 | seatlog | | | 405 |
| 3,000,000 | seatlog | | | 1,631, with 3% refused |

- Touching 96 GiB took 21 to 44 s the first time and 8 to 15 s the second. Its gain at a fixed rate was not measured cleanly.
- Four more runs failed while the host withheld up to 19 cores. In one, with RocksDB's direct I/O and recycled logs, the leader's process ended for an unknown reason.
- The overloaded run that kept only 3,000 entries **failed its check**, the only one that did. That switch empties entries that a lagging
  replica has yet to apply, which is the likely cause, and it was removed. The state machine now also stops at its first exception.

## Earlier measurements of RocksDB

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

- **Snapshots cause the peer's periodic spikes.** Their period was 8 s at 1,000,000/s and 4 s at 2,000,000/s, so they followed the
  bytes written, as RocksDB's flushes do. They ended with the change of log.
- **The heap policy held the peer back.** See the larger heaps above.
- **The peers' priorities pin the leader.** JRaft overwrites a node's own priority with that of its `NodeOptions`, and
  tokyo won the first election.
- **A best-effort transport can stand in for TCP.** JRaft sends a backlog at once, and the transport drops what exceeds
  its queue, which then costs an RPC timeout. `RequestWindow` supplies the backpressure. The risk was found by reading
  the code after an overloaded run; its share in that run was not measured.
- **Load before the measurement is enough of a warm-up.** Most runs at 2,000,000/s were 4 to 6 s behind when the
  measurement began, and the clients' retries then kept them overloaded. The peer now runs seatlog's JIT warm-up, which
  compiles the shared per-command code but not JRaft. Its gain by itself was not measured.
