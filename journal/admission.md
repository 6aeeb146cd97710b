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

The offered rate and the machine's other load differ between the rows, so they do not isolate the change. The larger window
held more than the client's attempt timeout of 1.8 s, so admitted commands were retried and admitted again.

Both rows also refuse while decided instances have waited 700 ms for the executor. That signal does not rise during a
peer's silence, and catches a machine that is slower than its core count suggests.
