# Admission under overload

## Problem

Admitted commands must execute within 5 s at any offered rate, on 2 cores or 32. Execution lag alone is a poor signal: it
also rises while a peer is silent, when nothing should be refused, and by the time it reaches 2 s a fourfold overload has
admitted 8 s of work.

## Options

Each replica bounds its admitted commands by a window that follows its recent peak throughput. One 10 s run each on 32
cores, shared with the generator:

| Window | Offered/s | Executed | Unknown | Slowest executed |
|---|---|---|---|---|
| 16,384 per core, plus 1 s of throughput (5d5e688) | 12,000,000 | 22.2 million | 55.3 million | 10.6 s |
| **8,192 per core, plus 0.5 s** (1229ac9) | 10,000,000 | 30.0 million | 0 | 2.7 s |
| The smaller window again, for 15 s (efebb7b) | 12,000,000 | 29.4 million | 69.9 million | 16.5 s |

**The problem is not solved.** The second row looked like a fix, but the third shows that the lower rate explains much of
it. The replicas' execution lag stayed under 2.6 s in the third run, so the commands probably waited before admission, in
the generator or the gRPC streams. That has not been profiled.

The offered rate and the machine's other load differ between the rows, so they do not isolate the change. The larger window
held more than the client's attempt timeout of 1.8 s, so admitted commands were retried and admitted again.

All rows also refuse while decided instances have waited 700 ms for the executor. That signal does not rise during a
peer's silence, and catches a machine that is slower than its core count suggests.
