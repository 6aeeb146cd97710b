# Latency in virtual time

## Problem

The client's failover policy decides the slowest request after a fault, and it never ran in the simulator. Tail latency
came only from benchmarks, which are noisy and cannot be replayed. Under stutter they gave a p99 of 554 ms and a maximum
of 949 ms, where a count of message delays gives 404 and 599 ms, and nothing showed why.

## Options

| Option | Verdict |
|---|---|
| A model of the client in the simulator | Not built: a second copy of the policy would drift from the first |
| gRPC's in-process transport with a fake clock | Not built: channel state and deadlines would join the code that has to replay |
| `ReplicaConnection` as the interface | Not built: probes and the replacement of a dead stream are policy, and would be written twice |
| An interface below it, with only streams and status calls (`ReplicaChannel`), and one for time and tasks (`TaskScheduler`) | Chosen. `ClientCore` is all of `BatchClient` except its thread and channels |

The deterministic classes have their own package, `client.internal`, so that the existing architecture rule covers them
and the API package gains no type. Unary reads and the change feed stay outside.

`ClientBenchmark 800000 1000 0`, alternately with release 0.3.0 on a machine with other work running: 0.25 to 0.33 cores before
(9 runs) and 0.27 to 0.35 after (8 runs), with 62 to 63 bytes allocated per command in both. One more run of the new code, the
first, at a load average near 100 on 32 cores, ended with 58,326 commands failed or retried. It did not recur, and the cause is not known.

`ConsensusChecker` compared each decision with all others. It now starts at the lowest dependency, which checks the same pairs.

## Agreement with real processes

`bin/simulate --latency NAME --seeds 12`, in ms. No parameter was fitted. The processes ran release 0.3.0 at 400,000 commands/s.

| | Simulated, 1,000/s | Simulated, 20,000/s | Processes | Message delays alone |
|---|---|---|---|---|
| `none`: p99 / slowest | 207 / 211 | | | |
| `kill`: slowest, all / other regions | 657 / 429 | | | |
| `pause`: slowest, all / other regions | 1,543 / 425 | | 1,520 / 446 | 1,530 / 430 |
| `stutter`: p99 / slowest | 601 / 984 | 606 / 999 | 554 / 949 | 404 / 599 |
| `stutter`, other regions: p99 / slowest | 367 / 592 | 384 / 615 | | 342 / 430 |

The simulator reproduces the gap at a light load, so its cause is in the protocol. It is not in the client: no
request is retried under stutter.

## Where stutter loses the time

The slowest request of seed 9, which took 977 ms, reached sydney just before a pause of 369 ms. Times are from waking:

| ms | Event at sydney |
|---|---|
| 0 | It reads abstentions through +58, and proposes just above them. Its peers have already extended them; those messages are in flight |
| +55 | An abstention through +262 arrives, so the proposals since waking become Nop. It proposes just above that |
| +158 | An abstention through +471 arrives, sent before virginia heard from it again. The second set becomes Nop too. It proposes just above that |
| +471 | The clock reaches these timestamps |
| +607 | The peers' instances up to them are decided, and 156 commands are answered together |

A quorum round trip would take 200 ms. Instead the waking replica waits for the end of the *last* abstention, and one
message delay more. Peers keep extending for one message delay after it wakes, each time by 200 ms plus the length of the
suspicion, so a pause costs its own clients about twice its length.

Four experiments, none kept, on `stutter` with 12 seeds:

| Change | All regions: p99 / slowest | Other regions |
|---|---|---|
| None (an earlier commit than the table above) | 601 / 977 | 368 / 595 |
| A: the suspicion timeout stays at 120 ms after message gaps | 649 / 990 | 345 / 432 |
| B: the abstention lead stays at 200 ms for the first 600 ms of silence | 557 / 867 | 367 / 560 |
| C: in that time it is 20 ms, extended every 10 ms | 526 / 882 | 368 / 519 |
| D: after a pause of over 120 ms, a replica stamps 150 ms ahead | 604 / 980 | 366 / 526 |
| D, but ahead by the pause plus 80 ms | 662 / 1,037 | 367 / 594 |
| C and D | 460 / 754 | 366 / 562 |
| A, C and D | 455 / 691 | 344 / 429 |

- **The wrong guess** was that the proposals which become Nop cost the time. Stamping ahead (D) gains nothing: the wait is
  for the end of the abstained range.
- **A short lead alone is not enough.** Under C the waking replica proposes into a range from which its peers still
  abstain, and the trace shows a recovery ballot of two round trips. C and D together remove about 70% of the gap in
  p99, and 60% of that in the maximum.
- **The other regions** lose their time to the suspicion timeout, which rises to 320 ms for a replica that paused shortly
  before. A brings them to the count of message delays, but alone it makes the paused region worse.

The remaining 50 ms of p99 and 90 ms of the maximum were not traced.
