# Conflict detection for votes

## Problem

The first plain EPaxos* version (9e33145) did not hold 400,000 commands/s. In three 60 s runs it executed 0.9, 1.1 and 6.3
million of 24 million commands, with an execution lag of up to 18 s. The history was clean each time. The same code with
lookahead and leases (5f8a0c3), which reads no keys to vote, executed all of them.

## Options

1. **An index from key to instances, per coordinator** (9e33145). A vote costs about 460 insertions, 1,800 lookups and
   later 460 removals, in a table of two million objects. A dependent load from such a table takes 130 to 200 ns on the test
   machine. The executor kept a second index.
2. **A hashed table of the latest timestamp per slot.** Not built. Votes may over-approximate, but validation may not, so
   it would be a second implementation.
3. **Pairwise comparison, latest candidate first** (6acf490). Two batches of 160 commands conflict with a probability of
   96% on the reference workload, so a vote usually compares one pair per coordinator. The candidates are bounded by time.
4. **Pairwise for large batches, the index for small ones** (a67b760). A wrong guess in option 3 was that many small
   batches without lookahead would not matter. In a burst of 57,000 single-command instances it is quadratic: 558 of 71,452
   commands executed. With the index beyond 8 candidates per command, the survivors recovered all 57,176 open instances of
   a similar burst, although execution still lagged by up to 6 s.

Option 4 is on main. The executor keeps its index, for long chains of small instances. It avoids it for an instance that
covers all earlier ones, by waiting until that instance is the earliest and its possible targets are decided.

Commit 6acf490 also raised the batch interval from 1 to 2 ms, and the next added the JIT warm-up, so the gain of option 3 by
itself was not measured. [baseline.md](baseline.md) has the result of all three.
