# Paced turns

## Problem

Five replicas of 0.4.0 took 11 to 13 cores at 400,000 commands/s, and a replica took 1.3 cores at only 1,000/s. The cost followed
the messages, not the commands: each datagram woke an event loop, which woke the protocol, which woke the log for a sync, which woke
four event loops. A replica had 24,000 context switches a second, and a wake-up costs about 29 µs on a virtual machine.

## Design

- The protocol starts a turn at most every 2 ms. Commands and messages that arrive in between wake no thread.
- All consensus lanes share one event loop, which sleeps through arrivals and timers. When the turn is due, it reads all sockets and
  then wakes the protocol. Two independent timers would make a late loop miss the turn, and add a whole interval.
- The executor's results wake the protocol at once, for a step that only answers them.
- A turn without output, an idle replica and a backlog start no pause.
- The interval is at most 1/50 of the quorum's round trip, so a cluster in one data centre keeps its latency. A turn with under
  2 KiB of input doubles the next one.
- The loops of the front end read their sockets 0.5 ms before each turn, while submissions are frequent.
- The rule is in `ProtocolStage`, so the simulator runs it too. It does not model the front end's loops.

## Each part by itself

Five replicas and the generator on an idle 32-core AMD EPYC virtual machine, with the five-region delays. Switches changed the variant
of one warm cluster every 5 s (commit f2e0e2b9, before the feed on disk). Cores are per replica, without the compiler's threads. Each row is one phase, and
the unchanged variant gave 1.00, 1.19 and 1.12 as its table filled, so compare the named threads and not only the totals.

| At 400,000/s | Cores | Transport | p50 / p99, ms |
|---|---|---|---|
| 0.4.0, in another cluster | 2.19, 2.30 | 1.00, 1.05 | 205 / 211 to 213 |
| One consensus loop with the two changes below, without turns | 1.76 | 0.55 | 204.9 / 212.4 |
| **Turns of 2 ms** | 0.93 | 0.21 | 206.7 / 212.4 |
| Turns of 3 ms, the base of the following rows | 1.00 | 0.21 | 209.3 / 217.7 |
| Turns of 4 ms | 0.87 | 0.17 | 210.6 / 220.1 |
| The loop wakes at each arrival | 1.21 | 0.34 | 208.8 / 220.2 |
| Results wait for the turn | 0.91 | 0.20 | 210.8 / 218.0 |
| No UDP segmentation | 1.04 | 0.25 | 209.3 / 217.1 |
| Repairs cover 255 datagrams instead of 32 | 1.00 | 0.22 | 209.1 / 217.0 |
| At least 5 ms between batches | 0.95 | 0.20 | 211.3 / 220.5 |

| At 1,000/s | Cores | p50 / p99, ms |
|---|---|---|
| One loop, without turns | 0.81 | 202.4 / 206.9 |
| Turns of 3 ms | 0.30, 0.31 | 205.7 / 213.0 |
| The same, but the loop wakes at each arrival | 0.45 | 206.7 / 211.3 |
| **Turns of 4 ms** | 0.25 | 206.8 / 213.6 |

Pacing the front end (commit ed8bd685, five alternating phases) took its threads from 0.225 to 0.18 cores, for 0.4 ms more p50.

## What failed, or was not built

- The guess was 3 ms. It misses the p99 of 215 ms, and saves nothing measurable over 2 ms.
- A longer minimum between batches saved 19% without turns. With them it saves 0.02 cores and costs 2 ms, so it stays at 2 ms.
- The short repair window saves little at 400,000/s, where 50 ms are only about 100 datagrams. At 2,500,000/s, covering 255 was 4.6% of the profile.
- One thread that polls, steps and sends was not built. It would save two of about twelve wake-ups per turn, by estimate 0.03 cores, and a long
  recovery turn would then stop the acknowledgments of every link.
- An earlier prototype, which only made the protocol sleep, had a replica fall 6 to 10 s behind at 1,000,000/s on a busy host. On
  16 cores of an idle one, with its switches changing every 6 s, the lag stayed below 0.6 s, and no socket overflowed. The cause is
  not established. This design does not share two suspects: that prototype slept with a backlog too, and changed the
  size of its receive buffers on live sockets.
