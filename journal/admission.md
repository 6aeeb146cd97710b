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

The second row looked like a fix, but the third shows that the lower rate explained much of it. Those commands waited before
admission; [overload.md](overload.md) has the causes.

The offered rate and the machine's other load differ between the rows, so they do not isolate the change. The larger window
held more than the client's attempt timeout of 1.8 s, so admitted commands were retried and admitted again.

All rows also refuse while decided instances have waited 700 ms for the executor. That signal does not rise during a
peer's silence, and catches a machine that is slower than its core count suggests.

## A smaller window while saturated

With both limits, an overload oscillated: the lag swung between 0.4 and 2.2 s (753f4c2). Once the executor had caught up, eager
retries refilled the whole window at once, and 1.3 million commands queued again. Since 5c6cdbf the fixed part is a quarter from
the moment that the 700 ms limit refuses until the delay has been under a third of that for 3 s. A load that the cluster holds
never enters that state. No command was unknown in the next run, but the client and the executor changed in it too, so the
window's own gain is not isolated.

Not built: a smaller fixed part throughout, which would refuse the opening second of a sale with 80% of its load in one region.

Each replica admits by its own executor. The slowest one therefore refuses everything and still falls behind at the others' pace:
its lag reached 2.1 to 3.1 s in 15 s, and was normal 2 to 3 s after the overload. Longer overloads have not been run.
