# The promise check hung in its feed decoder

**Found by** a developer (a model). A run of `--faults all` at 400,000 commands/s applied every fault and then never reported. All five replicas served, and the
check's three subscriber threads were in an endless loop.

**Cause.** `findBytes` took every field for a length-delimited one. A `ChangeBatch` now also has the integers `cursor_micros` and `staleness_ms`. In the search for a
column that a batch lacks, the time became a length, which could be negative. An earlier hang on a busy machine was not traced, and may have had the same cause.

**Fix.** It skips integer fields. The product is unchanged.

**Test.** `grpc.test.js`.
