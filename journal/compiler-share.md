# The compiler's share of a sale's first minute

## Problem

After the [warm-up](cold-start.md), the compiler threads still took 0.12 cores per replica at 400,000 commands/s, a tenth of the total, for at least 30 s. With 2.4 cores per replica they took 0.9.

The guess was deoptimization. `-Xlog:jit+compilation` showed otherwise: in the first 20 s of load, 982 methods got their first optimized version, and 54 a second one. With few cores the
optimizing compiler cannot finish in 30 s. With many it ends early, since code that runs once per turn or heartbeat has not reached 5,000 calls.

## Options

Each replica of one cluster had other options, on 12 cores of an Intel Xeon. Cells are the compiler's cores in two consecutive runs of 15 s.

| Options | First | Second |
|---|---|---|
| Default | 0.98 | 0.16 |
| Lower thresholds of the optimizing compiler | 0.84 | 0.10 |
| No speculation (`PerMethodTrapLimit=0`) | 0.86 | 0.22 |
| Huge pages for code, and compact object headers | 0.96 | 0.10 |
| **Less inlining** | 0.29 | 0.04 |

With a warm-up of up to 70 s, the first run had 0.47 by default, 0.41 with lower thresholds, 0.21 also with `InlineSmallCode=1000`, and 0.12 with the three inlining limits.
No option changed the other threads' time by more than the replicas differ anyway. `CatalogBenchmark` took 734 and 645 ns per command by default, and 844 and 610 ns with less inlining, on a busy host.

Replicas now have less inlining and lower thresholds, and the warm-up ends below 0.15 instead of 0.3 cores of compilation. On 32 idle cores of an AMD EPYC, three runs each:

| | Compiler's cores in the first 15 s | In the next run |
|---|---|---|
| Before | 0.122, 0.124, 0.124 | 0.136, 0.127, 0.122 |
| Now | 0.085, 0.078, 0.076 | 0.056, 0.059, 0.053 |

**Cost.** The warm-up there takes 21 to 32 s; that of 0.4.0 takes 18 to 25 s. Clients are held back for at most 10 s, as before.

JDK 25's ahead-of-time cache was not tried: it stores profiles but no compiled code, and the compilation is the cost.
