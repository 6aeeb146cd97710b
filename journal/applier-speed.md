# Time per command in the applier

## Problem

One thread decodes, deduplicates and executes every command. The target was 70 ns per command. **It is not met:** the
same code measures 170 to 230 ns, depending on the machine's other load.

## Method

    mvn -q test-compile -pl applier -am
    java -XX:+UseZGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch \
      -cp command/target/classes:seats/target/classes:applier/target/classes:applier/target/test-classes \
      io.seatlog.applier.ApplierBenchmark 400000 80 RECENT

Batches have 400 commands. The machine is a 32-core AMD EPYC virtual machine (family 26, 1 MiB L2 per core) that ran
builds at the same time; its load average was 4 to 9. Runs of one binary differ by up to 50%, so only large differences
below mean anything. It has no hardware counters, and no huge pages for the shared memory that ZGC uses.

## Roofline

| Random 8-byte loads from | Dependent, ns | Independent, ns |
|---|---|---|
| 2 MB | 12.6 | 1.4 |
| 8 MB | 130 | 6.1 |
| 64 MB | 198 | 8.0 |

A command touches about two index lines, and 0.7 lines of seats with their array headers. With perfect overlap that is
about 27 ns; without any, over 400 ns. A cycle is 0.29 ns, so 70 ns would leave 150 cycles for all computation.

## Changes

Arguments `4000000 2 RECENT`, three alternating rounds, mean ns per command. Each row adds to the one above. Timers
around the four phases were added for these runs.

| Version | Total | Phase that the change targets |
|---|---|---|
| First version (51b3783): hash, look up the bucket and load the slot in one loop | 247, 354, 266 | index prefetch 60, 80, 64; decode 27, 33, 27 |
| Slot loads in a loop of their own, two cache lines each | 238, 272, 198 | index prefetch 33, 41, 28; apply 135, 146, 112 |
| Varints decoded by word | 289, 195, 189 | decode 26, 20, 19; apply 164, 115, 109 |
| Seats checked in one pass, with a transition table | 339, 278, 167 | apply 201, 158, 96 |
| Short results copied as one word | 278, 271, 203 | apply 155, 151, 112 |
| Segment kept from the prefetch pass (8b80169) | 266, 195, 179 | apply 138, 102, 95 |

Only the separate load loop is clearly above the noise: it halves its phase in every round. Word decoding is lower
in every round too, by less. The last three rows remove instructions and branches, but their gains are unproven.
Loading one index line instead of two saved 7 ns in the prefetch and cost 15 ns in the apply phase (one run).

Wrong guesses:

- That a load anywhere in a loop is a prefetch. With the hash and six dependent pointer loads around it, the phase took
  60 ns per command, as if only two or three misses overlapped.
- That cache misses dominate. With 10,000 seats and 40,000 commands/s, so that the working set is small, the first
  version still took 184 ns, 131 of them in the apply phase. A sampling profile is flat: no line has over 6%.
- That ZGC's barriers or small pages explain the gap. In single runs the first version took 324 ns on ZGC, 247 on the
  parallel collector, and 255 on that with huge pages. Raising the inlining limits gave 213 ns, within the noise.

## A second round, with versions interleaved

Separate runs could not resolve 20%. So the versions were loaded by separate class loaders into one JVM, and took turns
of 100 batches of 1,000 commands on one thread. IDs were `FRESH`, at a simulated 3,000,000/s. The figures are median ns
per command; each column is one JVM, and only figures within a column compare.

| Change | Before | After | Kept |
|---|---|---|---|
| An index per 8 ms slice instead of per 256 ms bucket | 293, 360, 288 | 243, 295, 253 | Yes: 12 to 18% |
| Seat pages of 1 MiB instead of 8 KiB | 203, 211 | 201, 201 | No: at most 5%, and a new snapshot format |
| The reader caches a command's key range | 176, 219, 187 | 177, 224, 184 | No |
| Seats prefetched 64 commands at a time, first key only | 177, 224, 184 | 178, 211, 193 | No |
| No prefetch of index slots, once they fit in L2 (without seats) | 72, 105 | 81, 122 | No |

Leaving out one phase at a time splits 147 ns into 19 for decoding, about 55 for deduplication and 70 for the seats.

The wrong guess was the seat pages' array headers. The profiler charges 44 ns per command to their bounds check, but that
is only the first instruction to wait for the page. Huge pages showed no gain in the guest either: a dependent load took
176 to 182 ns with them, and 183 to 218 ns without.

In a running cluster the same code takes 280 to 300 ns, since five executors and the load share cores and the L3 cache.
There the early execution filter still took 9% at 2,500,000/s: it was skipped by batch size, and one small batch made it
read the keys of all large ones. It is now skipped by rate.

## Two threads

With the executor at 70 to 80% of a core at 2,500,000/s, one thread was the limit.

| Design | Verdict |
|---|---|
| Decode and hash on another thread | Not built: at most 18%, by the profile. |
| Shard the seats | Not built: a command spans shards, and `StateMachine` promises one thread. |
| Deduplicate on another thread, and insert IDs only with their results | Not built: every ID is probed twice, and batches in flight need a second table. |
| **Deduplicate on another thread, with pending slots** | Chosen, and [later generalized](executor-pipeline.md). |

An entry's address depends on the length of earlier results, so it is unknown when the ID is reserved. The slot then
refers to the command in its decoded batch. A retry that finds such a slot gets its result in the last step, by which time
the first attempt has one. The snapshot bytes are unchanged.

| Batches per call | One fused loop | Three steps, one thread | Three steps, two threads |
|---|---|---|---|
| 20 | 227, 253, 263 | 261, 285, 306 | 175, 156, 172 |
| 5 | 265 | 292 | 216 |
| 2, one batch after the other | 343, 368, 330 | 379, 392, 359 | |

The gain is a third, not the half that the phases suggest: keys and results now cross between cores. The split costs one
thread 8%, at rates where that thread is mostly idle. The second thread is used only for a backlog of 3 batches and 3,000
commands, so the calls grow as the load does. The Raft peer has the same pipeline.
