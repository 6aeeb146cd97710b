# Comparing results between replicas

## Problem

In 0.3.0, nothing checked that two replicas had the same state. After a rolled-back disk they could name different buyers for
one seat indefinitely, all in `SERVING`. Faulty memory or a nondeterministic state machine has the same effect. A check that stops
replicas must never be wrong about a healthy one, and may cost 2% of the executor.

## What to compare

Only the last option was built; the others fail on reasoning alone.

| Option | Verdict |
|---|---|
| A hash of the state | Replicas are never at the same cut, because each has executed other commands above its watermark. |
| A hash chain in execution order | Commands without a common key execute in different orders. |
| A sum per interval | A difference is missed if the reports about that interval are lost, as in a partition. |
| A cumulative sum, by the command's timestamp | Any later checkpoint shows an earlier difference. |

## Why correct replicas have equal sums

| Hazard | Rule |
|---|---|
| Early execution splits an instance | Each command is added once, under its instance's timestamp. A checkpoint is final when the watermark passes it. |
| Duplicates | Attempts share the request ID as a conflict key, so the same one is first everywhere. Every attempt is hashed with its outcome, which also checks the deduplication table. |
| A snapshot has commands above its last checkpoint | It stores their partial sums. Replay skips exactly those commands. |
| A laggard or an idle cluster | Sums are a step function with an explicit range. Outside it, a replica neither agrees nor differs. Idle time adds no entry. |
| A snapshot of format 1, or a backup | The sum starts at an origin above every command in it, and not at its watermark. |
| Peers that differ from each other | The quorum must have one sum, at or after the checkpoint at which this replica differs. |

## Different origins

After an upgrade, each replica has its own origin.

- Adopting a peer's sum as the base would copy that peer's error to a healthy replica.
- Comparing each pair over its common range is not transitive. Two peers can agree over a short range and differ over the
  longer one on which a third is judged.
- **Chosen:** only equal origins are compared, and each replica moves to the highest one by subtracting its own sum there. If it
  has dropped that entry, it starts at its last checkpoint, and the others follow.

Five processes were upgraded from the directories of 0.3.0, with 14 s of 5,000 commands/s before and after. None raised an alarm, and
their next snapshots had one origin and the same sum at a sampled checkpoint.

## Stopping

The process stays up, because an exit would make systemd restart it and would hide the status and the metric. A log record makes the
stop permanent. Otherwise a restart could replay a fault in memory away, although its wrong answers have been given.

A replica that lacks a quorum on its side does not stop for good, but serves nothing while the dispute is open; see
[wrong-replica-outvotes-correct-ones.md](wrong-replica-outvotes-correct-ones.md).

A diverged replica gives no backup, yet the operator needs its seats. It saves a last snapshot, which `export-snapshot` reads offline, together with the log.

## Cost

The hash is one 128-bit multiplication per 8 bytes of result. It runs in the step that stores results, which is on the deduplication
thread while the executor has a backlog.

The machine's load average was 20 to 65, so separate processes could not be compared. Both versions ran in one JVM, each with its own
class loader, on the workload of `ApplierBenchmark` (`400000`, `RECENT`) and one thread. They alternated every 100,000 commands, 300 times
after 100 warm-up rounds. Medians of thread CPU time, in ns per command:

| Run | Without | With | Paired difference |
|---|---|---|---|
| Heap not pre-touched | 196.6 | 205.4 | 5.5 (2.8%) |
| Its control, both without | 279.3 | 284.2 | 5.0 (1.8%) |
| Pre-touched | 220.2 | 217.6 | 3.1 (1.4%) |
| Pre-touched, loaded in the other order | 194.8 | 198.9 | 2.2 (1.1%) |
| Pre-touched, with a timer around the loop | 245.4 | 252.4 | 4.4 (1.8%) |
| Their control, both without | 199.5 | 201.4 | 2.7 (1.3%) |

The controls show that the noise is as large as the effect. The timer is the better figure: 4.3 ns, or 1.7% of the applier, which is
only a part of the executor.

## Limits

- A damaged seat that no command touches is not found. Neither is a wrong owner behind a `SEAT_UNAVAILABLE`.
- A laggard's commands after its last checkpoint are [not compared](snapshot-overwrites-wrong-replica.md) before a snapshot replaces its state.
- A snapshot's commands after its last checkpoint are checked only after the installation.
- A release that changes any result's bytes, or the hash, must discard stored sums, as for format 1.
