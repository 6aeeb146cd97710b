# Checking a whole run online

## Problem

A run has up to 720 million commands, and each of five replicas executes them in its own order. Histories have gaps
after snapshots, repeat after restarts, and lose their last events in a kill.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| Each replica writes its history to disk, for a check afterwards | An event is 36 bytes per command: 720 MB/s at 4,000,000 commands/s, on the disk whose fsync is being measured. |
| One replica drives the model, and the others send hashes | That replica gets killed too, and the hash of an instance cannot verify the part of it that follows a snapshot. |
| A model per replica | After a gap it has no state to continue from. |
| A digest of the final state | The full state takes the same code path as the initial state, and names the seat that differs. |
| One model, extended by whichever history reports a command first | Chosen. It needs the rule for gaps in docs/checker.md. |

## Measurements

All on the 32-core machine while other builds and tests ran, so they are upper bounds.

One thread, reference workload, instances of 1,600 commands, six rounds of 4,000,000 commands, load average 60 to 100:

| Step | CPU time |
|---|---|
| The history that reports a command first, model included | 221 to 390 ns per command |
| Each other history | 82 to 150 ns per command |
| Final comparison of 24,000,000 ledger entries, in parallel | 305 ms of wall time |

The difference of the first two rows, 140 to 250 ns, runs under the model's lock. At 4,000,000 commands/s there are 250
ns, so that lock is the first thing to remove if the checker lags.

The generator was measured against five front ends in one process, without consensus or deduplication, at a load
average of 20 to 40:

| Rate | Result |
|---|---|
| 400,000/s | Median latency 0.9 ms, server included. p99 from scheduled time to flush 1.0 to 2.5 ms. 2.7 to 3.4 cores with the checker. |
| 4,000,000/s, first run | Held for 54 s with about 8 cores: checker 2.8, clients 2.1, history streams 1.3, generator 1.2, collector 0.9. Then a stall of 1.7 s, whose cause was not found. |
| 4,000,000/s, two more runs | Fell behind, and clients retried. |

None of the three runs at 4,000,000/s finished its check before it was stopped.

## Reaching 4,000,000 commands/s

`CheckerBenchmark` on an otherwise idle 32-core machine; the range of the rounds after the first:

| Design | Million commands/s |
|---|---|
| One thread per history (3f0ab30) | 3.2 to 3.6 |
| Prefetching and the comparison with submissions outside the lock; aligned seat tables with huge pages (1f04dc2) | 3.6 to 4.2 |
| Three threads per history: decode, replay, verify (2e2dc46) | 5.1 to 5.4 |

The second design cut the lock's share of a profile from 48% to 21%, and gained little. A checker that lags has all five threads at
the same instance, so the one that extends the model must first decode that instance and verify the one before. Those steps were
serial too, without any lock. The gain of the huge pages by themselves was not measured.

Beside five replicas at an offered 4,000,000/s, the second design checked 2.2 million a second and fell behind. The third kept up
with all that executed, up to 3.4 million a second, on about 3 cores. No cluster has yet executed 4,000,000/s for it to check.

## Equal reports, and the model's order

Five histories took 2.4 cores at 2,000,000 commands/s, nearly all of it to decode and compare the same bytes five times. Two shortcuts remove that without accepting any further history:

- A report whose bytes equal the instance's first report has the same commands and results, so only its position in the order remains to be checked.
- A command that a replica executes after exactly the model's earlier commands is in order on every key, and no correct later command precedes it. It needs neither a lookup nor an entry in the table
  of seats. Any other command takes the full check. A property test compares the verdicts on random orders with the rule itself.

`CheckerBenchmark` took 61 s of CPU time instead of 126 s, of which about 15 s prepare the input. That is one run each on busy cores, and its five histories are equal, which is the best case.

## A model that is slower than the load

The catalog's model takes 3 to 4 µs per command on a virtual machine with slow memory. At full size, its backlog overflowed the checker's heap and then the replicas' buffers, so the check stopped
at 42 of 56 million commands. The backlog now continues in temporary files. Splitting the model among threads was not built: carts span events and owners, and it would repeat the design that it has to check.

At 600,000 commands/s, `bench` took 4.5 cores: the client library's threads 1.1, the collector 1.1, the model 0.9 and the senders 0.6. Three quarters of its garbage are from the library's threads and the senders, mostly messages of protobuf.
A loop ran 12 million commands of 250,000 events through the model alone, and the versions alternated:

| Change | Model, µs per command | Process, CPU seconds | Kept |
|---|---|---|---|
| Prefetching 64 commands ("Prefetch the state of the checker's model"), on an idle Zen 4 | 2.7, 2.3, 2.6; before 2.7, 2.5, 2.6 | 84, 68, 77; before 75, 71, 72 | No |
| Dropping a released cart at once if the workload never names it again, on a busy Xeon | 3.1, 2.3; before 3.1, 3.1 | 70, 60; before 82, 87 | Yes |

The collector costs as much as the model, since it copies every cart that outlives a cycle. Raising the soft heap limit from 6 to 14 GiB left the young collections at 0.7 cores.
A reply used to generate its command again for the counters, which was a fifth of the samples of the library's threads; the ledger now keeps a label. The total stayed within the noise, at 4.3 cores.

## Wrong guesses

- That formatting a violation costs nothing. The server without deduplication executed retries twice, which gave 100
  million violations, and over a quarter of the profile's samples went to describing them. Only examples are formatted now.
- That a history needs no evaluation at its gap. Until its next event it did not count as contiguous, so a restored
  replica could extend the model ahead of it. A unit test found this.
- That a soft heap limit would clearly help the generator. In one pair of runs it lowered the CPU from 3.1 to 2.7 cores
  and raised the p99 delay from 1.4 to 2.5 ms, both within the noise. It stays because it bounds the memory.
