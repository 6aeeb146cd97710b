# A restart under load, and the first failure

## Problem

A replica that restarted during a sale skipped its [warm-up](cold-start.md), and was ready once its lag was under 2.5 s. The
peers' load compiles its protocol and executor, but not its client interfaces. Separately, the warm-up had no fault, so the
first real one discarded compiled code on every replica.

## When to be ready

| Option | Verdict |
|---|---|
| Never during the warm-up | Not built: a cluster that restarts as a whole would be down for another 20 s |
| Not while peers execute commands | Not built: misses an idle cluster, and after a whole restart the first replica would keep all clients |
| Not while a peer's heartbeat says that it is warm and serves | Chosen (`ReadinessGate`) |

All runs have 400,000 commands/s, a kill after 4 s and a restart 10 s later, on 32 cores shared with builds at idle priority.
The later rows also have hedging, the announcement deadline and UDP with TLS. Slowest request in ms, all / other regions:

| Version | Replica | Kill | Restart until clients return | Afterwards | Ready after |
|---|---|---|---|---|---|
| a5fd943, no gate | virginia | 670 / 446 | 399 / 346 | 232 | 7.7 s |
| Warm-up until the compiler is idle, at most 10 s | virginia | 431 / 364 | 373 / 300 | 219 | 19.0 s |
| | tokyo | 406 / 358 | 396 / 342 | 231 | 19.8 s |
| Under real load, one cluster for four rounds | virginia | 413 / 363 | 404 / 326 | 227 | 15.0 s |
| | tokyo | 444 / 444 | 432 / 366 | 234 | 16.9 s |
| | tokyo, killed after 8 s | 392 / 356 | 345 / 276 | 211 | 15.0 s |

The run with 444 ms began with 194 runnable threads on the machine; its cause was not traced.

**The wrong guess** was that the clients' return causes a spike. With spare cores it caused none, so here the gate gains nothing
measurable, and keeps one region on a distant replica for about 6 s more. It is meant for machines without spare cores. With
the restarted process confined to 4 shared cores and no gate, the return raised the other regions from 238 to 313 ms. The matching run
with the gate was too disturbed to compare, so that gain is unproven. In that run the other regions reached 767 ms while the
replica still caught up, which no gate for clients can prevent.

## Faults in the warm-up

Lines of `-Xlog:deoptimization=debug` per replica, in the 2.8 s after each event, at 20,000 commands/s (one run each):

| Warm-up | Survivors of a pause | The replica that wakes | Its peers then |
|---|---|---|---|
| Load only | 25 to 30 | 77, and 22 classes loaded | 12 to 24 |
| With partitions, a slow disk and hedges | 7 to 14 | 28, and 1 class | 14 to 23 |
| The same on the later protocol, client and transport | 10 to 15 | 45, and 3 classes | 19 to 25 |

The effect on latency was not measured by itself. The warm-up took 22 s with and without faults.

## Connection windows

The HTTP/2 windows are fixed at 8 and 16 MiB, over ten times a failover's 720 KB. TCP is the limit, and the benchmark's delay
emulation hides it. Time in ms to deliver 720 KB through a TUN device with a round trip of 90 ms, after 2 s with only
small writes (two runs each):

| | CUBIC | BBR |
|---|---|---|
| Defaults | 503, 509 | 550, 551 |
| `tcp_slow_start_after_idle=0` | 505, 511 | 548, 555 |
| After an earlier transfer of 2 MiB | 234, 245 | 68, 67 |
| Both | 54, 52 | 67, 69 |
| `initcwnd 700 initrwnd 700` | 415, 325 | 333, 333 |
| The same, and a default receive buffer of 2 MiB | 50, 50 | 70, 72 |

The last row is in the deployment guide. Padding each new stream would need no setting with BBR, but costs 10 GB for 10,000 streams.
