# An outage or a burst stops the cluster on links of finite bandwidth

**Found by** an independent tester (a model).

**Symptom.** At 400,000 commands/s and 200 Mbit/s per replica, nothing executed for 21 s after an outage of 1 s. A burst of 2 s at
40 Mbit/s stopped the cluster for as long as the run lasted.

## Causes and fixes

| Cause | Fix |
|---|---|
| Fixed timeouts repeated requests whose replies were still queued, and dropped ballots that were about to succeed | A request is repeated only after the peer has echoed a later heartbeat. A ballot ends only after two such repetitions |
| Each answer to Recover, each Validate and each repeated Accept carried all batches again | They omit what the receiver has, so a failed ballot keeps what it transferred |
| Up to 8 MiB went ahead of the heartbeats | `RepairWindow` |
| A late answer to a pull was requested again in full, and its end was taken for the next pull's | Pulls have an ID, and a size that follows the source's deliveries |
| A snapshot whose packs each took over 1.45 s restarted forever | The timeout doubles when a pack arrives late |
| Admission saw no delay until the links held seconds of commands | `ProposalWindow` |
| An envelope of 240 KiB silenced its sender, the peers abstained, and its commands were proposed again as the same burst | Envelopes of 16 KiB, smaller batches after a Nop, and admission for repeated proposals |
| Each sender took its one congested link for a faulty peer | Every link counts while a quorum's decisions are overdue |
| The backlog after a long outage saturated all links. A queue of answers to pulls on one link counted as a fault, and never drained | Every link also counts for 1 s after the links to every quorum had a queue |
| After a long outage, the first retries left in batches of several hundred KB. Each silenced its link for over 150 ms, so the link was reported as down, and the relay moved up to four streams onto one saturated link | A batch holds what the replica has recently committed in 40 ms, at least 16 KiB. This replaces the smaller batches after a Nop |
| New commands that shared a batch with those of a Nop ended as unknown at the Nop's deadline, after as little as 1.3 s | The deadlines in a batch differ by at most 100 ms |

## Result

The six outage scenarios of `bench` on processes, at 400,000/s with seeds 1, 2 and 3. Five replicas and the generator shared 12 cores of a busy machine.
All 18 runs met both bounds of 5 s, and none was repeated. No command that was submitted after the heal had an unknown outcome; 0.5 to 1.3 million per run were refused.
The closest run took 4.999 s to execute half the load again.

| Bandwidth, outage | `executing_again_ms`, in s | Slowest answer after the heal, s |
|---|---|---|
| 200 Mbit/s, 1 s | 3.0, 5.0, 3.0 | 3.0, 3.2, 2.6 |
| 200 Mbit/s, 3 s | 2.0, 2.0, 2.0 | 1.1, 1.3, 1.2 |
| 200 Mbit/s, 10 s | 2.0, 3.0, 3.0 | 1.2, 1.3, 1.4 |
| 400 Mbit/s, 1 s | 3.0, 1.0, 1.0 | 2.3, 2.0, 1.6 |
| 400 Mbit/s, 3 s | 3.0, 2.0, 2.0 | 1.0, 1.1, 1.2 |
| 400 Mbit/s, 10 s | 2.0, 3.0, 2.0 | 0.8, 1.0, 1.2 |

In the simulator, counting every link took the slowest answer after an outage of 10 s from 9.2 s to 3.0 s. One of 18 outages of 10 to 18 s then
still failed, and the others took up to 3.2 s: 19 requests ended as unknown, and their retries, which do not set `may_have_executed`, were refused
for up to 10 s. With the last two fixes, 12 outages of 12 to 17 s took at most 1.6 s, and no request ended as unknown.

**Cost.** The wire format changed. A replica with overdue instances admits less, so it refuses commands that used to end as unknown.
A burst after low load takes more instances.

**Tests.** `SlowLinkTest`, `RepairTrafficTest`, `SubmissionsTest.newCommandsDoNotInheritTheDeadlineOfANop`, the link bottleneck of `OverloadSimulationTest`, and
`CatchUpTest.installsSnapshotWhosePartsEachTakeLongerThanTheTimeout`.

## What failed

- With the first six fixes alone the simulated cluster recovered, but then executed a fifth to a half of what its links could carry.
  The rest was proposals that became Nop.
- Smaller batches alone changed nothing, because one turn put them into one envelope.
- A window that compared the round trip with its recent minimum shrank to 4 KiB when a route became longer. It now compares with the
  last round trip before its own traffic.
- In place of counting every link, these left outages of the simulator above 5 s: answers to pulls in the bulk lane while the link has a queue
  (4 of 10), or above 16 or 64 KiB (4 of 10 each); no pull of proposals that are in transit (2 of 8); counting every link only while the
  queueing delay is above its target (2 of 10).
