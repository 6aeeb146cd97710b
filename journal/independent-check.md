# The independent check of 0.5.0

A model that had not written the code listed the promises, recorded clients under faults, and checked the records with its own checker.
That checker uses only the manual, the `.proto` files and the OpenAPI file, and is not in this repository. Its author had read the model of
[an earlier tester](promise-check-runs.md#a-separate-checker), from which it took the choice among failure statuses.

## Result

**No run had a wrong answer, a lost command or a seat that was sold twice,** apart from the control run without fsync. Runs 18 and later are on the final code, b21d1577.

**The bounds on time did not always hold.** The 12 cores carried five voters, two readers, `bench` and the clients, and were saturated whenever several JVMs had just started.

| Situation | On the final code | Earlier |
|---|---|---|
| The first seconds after all voters have started, also after a power loss | 565 commands took up to 8.7 s (runs 19 and 20). Single attempts at voters took up to 9.6 s (run 18) | Up to 4.6 s; 9.0 s with starved clients (run 17) |
| Two voters restart | Three commands took up to 5.8 s (runs 18 and 19) | Up to 4.5 s |
| Two slow disks, with 300 and 1,000 ms more per fsync | One command took 5.1 s, and 1% were refused (run 18) | Four took up to 5.7 s, and the healthy replicas refused about 60% of the attempts (run 3) |
| A reader has just started | Up to 1,789 answers per run took over 3.5 s, against the documented 3 s | Up to 276, and 8.7 s |

In the late commands that were inspected, most attempts were refused promptly. The client could not report a refusal, because an attempt was unknown or still open: it keeps hedging meanwhile.
From run 18 on, the clients had a higher priority than the servers and sent more, so the two columns are not comparable. At an eighth of the load, the same faults took at most 2.2 s, but a new reader was still late (run 22).
Pauses, partitions, one-way cuts, packet loss, steps of clocks, and a full, frozen, failed or damaged disk stayed within 3.1 s on the final code.

A replica finds damage in its feed only when it reads that block. It then answers `UNAVAILABLE`, and copies the block from a peer, which takes about 1 s per block (runs 8 and 14).

## Promises

| Promise | Check |
|---|---|
| An acknowledged command is never lost | Every `OK` is in the feed of all seven nodes, and in every voter's final backup |
| No seat is sold twice; carts change wholly, also across events | A sequential model replays the feed. It must permit every success, and predict its seats, version and state |
| Best available, general admission, channels, ticket limits and groups | The same model. Each failure needs a cause in it |
| Repeated purchases, refunds, transfers and holds change nothing | Clients repeat them under new request IDs, also concurrently |
| One order, which respects real time | Per seat, event, cart and owner: equal in 16 copies of the feeds, and no command follows one that was sent after its acknowledgment |
| A request ID executes once | It is in the feed at most once, and all replies agree across nodes and interfaces. Other content never executes under it. It expires no earlier than the retry window |
| A refusal or invalid input has no effect | No command whose attempts were all refused is in the feed. One in eight has a single attempt |
| A minority commits nothing | No command that reached only a minority is acknowledged before the cut ends |
| An answer within 5 s | From the first attempt to the final status, with a hedge every 400 ms, while at most two voters are faulty. A reader gets 3.5 s per attempt |
| Hold lifetimes | The expiry is at least the request ID's time plus the TTL. No command takes effect more than 350 ms ahead of the clients' clock |
| Linearizable reads | A cart or seat has a version between the last acknowledged one and the last one that was sent |
| Stale reads state their age; counts add up to the capacity | An event or section equals a prefix of its history that reaches `asOfMs`. The age is within the bound, and not understated. Seat maps and owners' lists are checked per element |
| The feed has every change and expiry once, in order | Two consumers, on HTTP and gRPC, change nodes throughout. At the end, every node's whole feed is read |
| Ownership history | 1,050 queries per run, against the model |
| Backups | They have every earlier acknowledgment, and a prefix per event. So do a restored cluster, an advanced backup and one merged from two disks. Retries on the restored cluster return the first result |
| Members, capacity and upgrades keep the data | The checks above, across those changes |
| Token scopes and revocation | 654 or 774 requests: seven scopes and a wrong token, on three interfaces, at a voter and a reader |

## Method

Five voters with the five-region delays and two readers run as processes, with TLS. Three clients send up to about 2,500 commands/s over HTTP, unary gRPC and batched gRPC.
Half of the items are on one event, and the rest follow Zipf's law on 160 others; 240 numbered seats are contended too. `bench --workload platform` runs beside them on other events.
At 40,000 commands/s, the lanes' helper threads used 9 to 52 s of CPU time per run.

Only the delays and the packet loss use the product's emulation:

| Fault | Means |
|---|---|
| Partitions and one-way cuts | Routing rules drop all packets between two addresses, also gRPC between voters and from readers |
| Power loss | Each node has an ext4 image in memory. After SIGKILL, the file system is shut down without a flush, and the position marker is deleted |
| Full, frozen, failed and damaged disks | `fallocate`, `fsfreeze`, a shutdown under the running process, and flipped bits in the log, checkpoint or feed |
| Slow disks and wrong wall clocks | A preloaded library, so a replica can also start with them. The offsets are 8 s to one day |

### The checker can fail

- It reported all 24 errors that were planted in a record, one at a time: a lost, repeated, missing or reordered change, a refusal that executed, a seat taken twice, a partial cart,
  an exceeded limit or capacity, a short hold, old reads, a wrong sum, a late answer, and others.
- In run 6, fsync did nothing for 1.5 s before a power loss of all five. The checker reported 51 lost acknowledgments and 45 seats that were taken twice, so the power loss does discard unsynced writes.

## Runs

"Own" is 12 cores for all processes, and only those runs judge the times. "Shared" is 16 cores at load averages of 70 to 150.
"Load" is the rate of `bench`. "Slowest" is the slowest command while at most two voters were faulty, and "stall" the longest delay of a timer in a client.

| Run | Commit | Cores | Load | Faults | Commands | Attempts | Slowest | Stall | Outcome |
|---|---|---|---|---|---|---|---|---|---|
| 1 | a8909438 | Shared | 5,000 | None | | | | | The script failed in the setup |
| 2 | a8909438 | Shared | 5,000 | partition-two, power-all, backup | 45,226 | 292,308 | 14.6 s | 2.6 s | Passed |
| 3 | a8909438 | Own | 40,000 | kill-two, pause-two, partition-two, cut-outbound, cut-inbound, cut-one-way, cut-star, clock-ahead, clock-behind, clock-all, power-two, disk-slow, disk-hung, disk-full, reader-cut, reader-minority, partition-all, backup, power-all, corrupt-log | 750,102 | 1,463,200 | 5.7 s | 0.9 s | **Four late commands** in disk-slow; otherwise at most 3.9 s |
| 4 | a8909438 | Own | 40,000 | clock-start, clock-power-all, disk-error, corrupt-checkpoint, corrupt-feed, corrupt-source, rollback, power-all-wipe-two, power-three, tokens, restore | 590,569 | 1,291,203 | 4.3 s | 1.1 s | **58 late answers of a reader** before the first fault |
| 5 | a8909438 | Shared | 8,000 | upgrade, kill-in-catch-up, power-all-slow-disks | 267,105 | 550,945 | 6.5 s | 2.3 s | Passed |
| 6 | a8909438 | Shared | 0 | control-without-fsync | 11,426 | 80,651 | 4.9 s | 1.1 s | Failed, as intended |
| 7 | a8909438 | Own | 40,000 | flapping, partition-moving, loss, cut-and-kill, disk-slow-all, reader-power, reader-pause, tokens, capacity, pause-long, wipe-two, replace, partition-long, term-one | 673,069 | 966,283 | 3.4 s | 0.6 s | **80 late answers of a reader** before the first fault. `capacity` was refused for the heap |
| 8 | a2ea2017 | Shared | 8,000 | kill-all, clock-and-kill, kill-long, wipe-two, reader-power, corrupt-source, power-all, kill-in-catch-up | 269,819 | 664,281 | 8.4 s | 1.2 s | Incomplete: the script gave up on one feed copy with 240 flipped bits while it was being repaired. The rest passed |
| 9 | e921ee5a | Shared | 8,000 | corrupt-source, reader-minority, disk-error, clock-power-all, cut-inbound, cut-outbound, reader-pause, loss, power-all, pause-two, clock-behind | 225,282 | 834,253 | 13.2 s | 3.1 s | Passed |
| 10 | e921ee5a | Own | 150,000 | kill-long, power-all, wipe-one, backup, pause-long, kill-in-catch-up | 564,586 | 1,038,813 | 4.6 s | 0.6 s | **276 late answers of a reader,** up to 8.7 s, all but one before the first fault. Incomplete: the time limit ended one consumer, which had a prefix of the feed. The rest passed |
| 11 | 094f4db9 | Shared | 8,000 | overlap, partition-power-all, capacity-power-all, restore, replace | 264,128 | 756,983 | 13.0 s | 1.8 s | Passed, apart from a partition that the script failed to apply. Holds lasted longer while one of three running replicas had a fast clock, as documented |
| 12 | ce29d65a | Shared | 12,000 | capacity-power-all, overlap, kill-long, rollback, corrupt-checkpoint, backup, partition-long, power-all-wipe-two, reader-power, clock-behind, cut-one-way, partition-moving, pause-one, corrupt-source, disk-slow-all, wipe-two, disk-hung, kill-one, disk-error | 509,343 | 1,049,974 | 6.2 s | 1.7 s | Passed |
| 13 | c2e9e213 | Shared | 12,000 | tokens, restore, upgrade, replace, backup, clock-behind, power-all, cut-star, power-three, clock-start, reader-power | 344,224 | 661,291 | 2.6 s | 0.5 s | Passed |
| 14 | c2e9e213 | Own | 40,000 | disk-slow, capacity, overlap, partition-all, partition-moving, disk-hung, loss, clock-and-kill, clock-start, power-one, corrupt-source | 761,005 | 1,276,912 | 4.6 s | 0.5 s | **192 late answers of a reader.** Incomplete: the time limit ended the copy of a damaged feed, and its ownership queries. The rest passed |
| 15 | e2080ac2 | Shared | 20,000 | kill-long, overlap, partition-power-all, pause-long, reader-cut, pause-one, clock-all, kill-in-catch-up, power-all, cut-star, wipe-two, pause-two, power-all-wipe-two, cut-one-way | 496,308 | 1,141,558 | 6.4 s | 1.1 s | Passed |
| 16 | 2ea07d92 | Shared | 20,000 | pause-one, power-all, disk-slow, reader-minority, kill-two, corrupt-source, pause-two, kill-all, clock-all, power-two, rollback, overlap, clock-ahead, power-three, reader-power, power-all-slow-disks | 385,916 | 1,042,107 | 7.5 s | 2.1 s | Passed |
| 17 | b6afd1d9 | Own | 40,000 | power-two, power-all, power-three, power-all-wipe-two, clock-power-all, clock-start, disk-full, disk-error, corrupt-log, corrupt-checkpoint, rollback | 634,636 | 1,754,618 | 9.0 s | 1.2 s | **656 late commands** after three power losses of all five, and 105 late answers of a reader. The clients were short of CPU time then. No wrong answer |
| 18 | b21d1577 | Own | 40,000 | kill-two, pause-one, pause-two, flapping, partition-one, partition-two, partition-all, partition-moving, cut-outbound, cut-inbound, cut-one-way, cut-star, loss, clock-ahead, clock-behind, clock-all, disk-slow, disk-hung, disk-slow-all, reader-cut, reader-minority, reader-power, reader-pause, backup, tokens | 927,439 | 1,559,884 | 5.8 s | 0.3 s | **Three late commands,** two in kill-two and one in disk-slow. **1,127 late answers of a reader,** and 2,181 of voters before the first fault. No wrong answer |
| 19 | b21d1577 | Own | 40,000 | power-two, power-all, power-three, power-all-wipe-two, clock-power-all, clock-start, disk-full, disk-error, corrupt-log, corrupt-checkpoint, rollback, partition-power-all | 986,297 | 4,013,512 | 8.7 s | 0.1 s | **560 late commands:** 114 before the first fault, one in power-two, and 445 after power losses of all five. 61 late attempts at voters, and 132 at a reader. No wrong answer |
| 20 | b21d1577 | Own | 40,000 | corrupt-source, corrupt-feed, wipe-two, cut-and-kill, kill-all, capacity, capacity-power-all, restore, upgrade, replace, overlap | 825,845 | 1,773,067 | 5.9 s | 0.2 s | **Six late commands** after the power loss, which preceded the second change of capacity. 502 late answers of a reader. No wrong answer |
| 21 | b21d1577 | Own | 150,000 | power-all-slow-disks, wipe-one, backup | 195,206 | 623,045 | 4.0 s | 0.2 s | **1,789 late answers of a reader.** No wrong answer |
| 22 | b21d1577 | Own | 5,000 | power-all, kill-two, disk-slow, power-all-wipe-two, pause-long | 113,043 | 301,195 | 2.2 s | 0.3 s | No late command, with a quarter of the clients' rate. **98 late answers of a reader.** No wrong answer |

### Errors of the checker

Each first appeared as a violation or a late answer.

- Run 2: it expected `CART_NOT_FOUND` for an unknown cart, where the manual also permits `NOT_HELD` and `NOT_PURCHASED`. It did not expect `ALREADY_PURCHASED` for a release or extension, or `EVENT_ARCHIVED` for an exchange's new event.
- Run 3: it took a cart's state from the first row of an export, but the scanned items of a refunded cart stay `SOLD`.
- Run 4: it counted 52 commands as unanswered whose whole stream was rejected for its token, and expected another code than `CANCELLED` for a revoked token's stream.
- Run 7: it counted 12 pipelined requests as unanswered whose connection had closed after a 401.
- Run 8: it allowed 40 retries for a feed, and advanced a backup that the run had not taken.
- Run 10: it took a consumer that the time limit had killed for a finished one. That consumer was behind because it changed nodes every 4 s, and each replayed the holds first.
- Run 11: two overlapping partitions left a routing rule behind, so a later one was not applied, and its "minority" acknowledged 91 commands.
- Run 13: it dropped expired holds of general admission before it had compared three reads of a cancelled event.
- Run 15: one client's gRPC channel to one replica got no response for 4 minutes, also across that replica's restarts. The client now replaces a channel that stays connecting.
- Run 17: the clients' event loops stalled for about half of the time after the restarts, so its times include their own queues. It also ignored an answer to a duplicate attempt when timing a command.
  Later runs raise the clients' priority and merge their batches. The limits are unchanged. A second run on that commit was stopped unchecked after 90 s, when b21d1577 replaced it.

## Not covered

- The target's size and rate, separate machines, and real links. The disks' own caches are not emulated.
- On the final code, no partition or crash lasted beyond the peers' 30 s of retained commands; one pause did.
- Wrong monotonic clocks, a wrong majority of clocks at a start, damaged memory, and replicas that compute wrong results.
- Bounded memory, the client libraries, proxies, certificate rotation, `upgrade finalize`, and data of earlier releases.
- A failed command that no replica still had in its feed is compared only with its retries. A failure passes if the model has its cause up to 1 s later, since reads also advance an event's time.
- Commands of `bench` are not checked: it is stopped at the end of the faults. Ownership queries after an event's archiving are skipped.

## 0.6.0

On c7548a26, the last change to the product, a tester (a model) who wrote none of it checked ten records, of 948,000 commands in all, without a violation. They had kills, pauses, partitions, one-way cuts,
power losses, lost and rolled-back disks, a wrong clock, changes of members, and an upgrade from 0.5.0 with a rollback. One of its checkers found 27 of 27 planted errors.

The slowest answer on its own cores took 4.7 s. On four shared cores, answers took up to 16 s, but only around outages of all five replicas. Two further runs were discarded: one met a full disk, and one had a wrong port.
It did not check divergence, bounded memory, restores, security, embedding, or the Java and Node.js libraries.
