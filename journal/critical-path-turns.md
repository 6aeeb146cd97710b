# Turns that skip the critical path

## Problem

With [paced turns](paced-turns.md) a command waited three times: for its batch, at the acceptor and for the commit. The target of 215 ms at the p99 allowed turns of 1 ms,
and five replicas still took 0.63 times the CPU time of 0.4.0. A wake-up costs 30 to 60 µs on a virtual machine, including the cold caches, so the turns had to become rare without being waited for.

## Design

A commit waits for one peer only: the last acceptor of the nearest quorum. In the five regions, every other message has at least 27 ms to spare.

- A turn runs every 4 ms. It proposes, runs the timers and sends everything.
- Each coordinator names its **critical acceptors** in its heartbeats (`TurnPacing`). Such an acceptor answers it at once, with a sync and a send to that peer alone.
  The coordinator handles the reply at once too, and sends nothing (`ReplicaCore.takeCriticalOutput`).
- Those steps run in the thread that has the input: the transport's, or the executor's for results (`Worker.runStep`). Turns and backlogs stay on the protocol thread, so a long
  recovery turn stops no acknowledgment.
- The transport sleeps on a second epoll instance, which watches only the critical peers (`DeferringIoHandler`). The simulator models that (`DeferredArrivals`).
- The front end reads a busy connection once per batch, just before it closes (`ReadPacer`), and answers a stream's submissions of one batch in one message.
- The executor reports an own instance before it executes the instances behind it.
- Any message of recovery or catch-up, and any retry, starts a turn at once.

## Each part by itself

Five replicas at 400,000 commands/s on an idle 32-core AMD EPYC virtual machine. Switches changed one warm cluster every 8 s (commit eece0231). Cores are per replica, without the compiler.
Latencies are the medians of the seconds. Each row is one phase, and the unchanged variant gave 1.24 and 1.27 cores, so compare the named threads.

| Variant | Cores | The threads concerned | p50 / p99, ms |
|---|---|---|---|
| 0.4.0, in other clusters | 2.20 to 2.38 | | 205 / 208 to 211 |
| Turns of 4 ms | 1.24, 1.27 | | 205.4 / 213.0 to 213.4 |
| No critical peers | 1.28 | Log 0.08 instead of 0.12 | 209.7 / 219.6 |
| All steps on the protocol thread | 1.26 | Transport, protocol and executor 0.67 instead of 0.64 | 205.6 / 213.0 |
| The front end reads at each arrival | 1.31 | Front end 0.20 instead of 0.16 | 205.6 / 212.9 |
| Own results wait for the instances behind them | 1.25 | | 206.0 / 214.4 |
| Repairs after 4 ms of silence instead of 12, on a path without loss | 1.30 | Transport 0.34 instead of 0.30 | 205.4 / 212.9 |
| Proposals leave before their sync | 1.43 | Transport 0.36 | 205.1 / 212.6 |

| Turn, ms; another cluster | 2 | 3 | 4 | 6 |
|---|---|---|---|---|
| Cores | 1.32 | 1.18 | 1.10, 1.14 | 0.99 |
| p99, ms | 209.4 | 211.1 | 211.7, 212.7 | 214.0 |

A millisecond of the turn now costs about one at the p99, instead of three. Of the rest, a commit takes 2.1 ms above the round trip at the median and 6.4 ms at the p99, mostly for
its two syncs (0.5 and 2.7 ms each). Execution takes 0.7 and 2.3 ms.

## What failed, or was not built

- One thread that polls, steps and sends. The steps in the caller's thread remove the same handoffs from the critical path, and gain only 0.03 cores and 0.2 ms. At 2,300,000/s the
  transport alone takes 0.58 cores, so one thread would also lower the highest rate.
- Aligning the replicas' turns, so that each arrival meets one. Frankfurt and Sao Paulo are each other's critical acceptor, which needs a round trip that is a multiple of the interval.
- Executing before the Commit record is synced would save a sync, but an export from one disk would then miss acknowledged sales.
- A first version of the emulation's sleep had no effect, since it gave Netty's `IoHandlerContext.delayNanos` the loop's clock instead of `System.nanoTime`. The same mistake made the
  second epoll instance spin, which its test found.
