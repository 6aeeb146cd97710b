# Late answers when the load exceeds the CPU

**Found by** a developer (a model), in two `bench` runs whose generator shared the machine.

All runs below used 6 to 12 virtual cores of a machine whose other cores were saturated. They are single runs, in order.

## Unary calls on 10,000 connections

    bin/seatlog bench --interface unary --connections 10000 --rate 400000 --warmup 5s --duration 15s

Answers took up to 50 s, and some ended as unknown. A probe task on each event loop, and the sockets' queues, showed two causes.

**The replica.** An event loop reads all ready sockets before it runs the tasks that submit commands and send results. With the generator on
cores of its own, one turn took 21 s, and 56 MB waited in the replicas' receive buffers. Admission saw no load, so nothing was refused.

**Fix.** After 256 calls and 500 ms, a turn refuses further unary calls (`ReadTurn`). `UnaryShedder` writes the refusal as HTTP/2 frames, which leave
at once and create no gRPC call. **Cost:** such a call is not validated. HTTP requests and the batches of streams are refused by the same rule,
except batches that may have executed (`SaturatedEventLoopTest`).

**The generator.** Its commands waited in the event loops' task queues for up to 5 s, and every write and answer waited behind them again.

**Fix.** They wait in a queue of their own, and count as refused after 1 s (`LoopSendQueue`).

| Cores of replicas and generator | Code | Slowest answer, s | Unknown | Longest turn of a replica, s | Of the generator, s |
|---|---|---|---|---|---|
| 6 and 6 | Before | 36.2 | 107,975 | 20.9 (one replica) | 5.0 |
| 6 and 6 | Both fixes | 13.2; 16.4 with a profiler | 0 | 10.2 | 0.1 |
| 12, shared | Both, with 1,024 commands per turn of the generator | 6.4 | 0 | 1.4 | 1.7 |
| 12, shared | Both, with 128 | 3.95 | 0 | | |
| 4 for one replica, and 8 | The generator's fix, with and without the replica's | 1.6 and 1.5 | 0 | | |

In the last three rows the generator was the bottleneck, and nearly all refusals were its own. No pair of runs isolates the fix of the replica.

**Tests.** `UnaryOverloadTest` and `LoopSendQueueTest`.

**Still open.** A refusal needs CPU time too. With 1.2 cores per replica, of which the compiler took a third, the loops refused about
as fast as calls arrived. The profile is flat and lies in Netty. With the [compiler at a lower priority](storm-size-varies.md), one run on 12 cores that the generator shared took 3.7 s, with no unknown outcome.

**Test.** `SaturatedEventLoopTest.answersUnaryCallsThatArriveFasterThanTheyAreRefused` is expected to fail: 744 refusals of 7 ms each end after 9 s.

**Failed fix.** A GOAWAY frame after 100 refusals passes that test, but only because Netty treats the DATA frame of a later call as a connection
error. That also fails the admitted calls, which can execute. A correct version has to drop such frames before Netty decodes them, and would not help 10,000
connections with a few calls each. gRPC also repeats the calls that a GOAWAY rejects, on a new connection. Where calls arrive faster than a replica can read them, only the callers can bound the wait.

For 0.6.0, one run of the command above on 10 shared cores took at most 4.1 s, with no unknown outcome. Nothing was changed for it.

## 3,000,000 commands/s on 8 cores, with a crash

    bin/seatlog bench --rate 3000000 --duration 20s --random-faults 1 --fault-kinds kill --fault-duration 10s --seed 101

Two runs took 5.4 and 4.1 s, with no unknown outcome; the second had all [fixes for retries](retry-waits-exceed-bound.md). In the first, only commands of the
first second took over 2.6 s, and the generator was at most 0.3 s late. Each replica's state, logged every 100 ms:

| Time, s | Event |
|---|---|
| 0 to 0.4 | Each of the five replicas assumes 8 cores, and together they admit 450,000 commands before a delay shows. Clients hedge |
| 0.4 to 2.5 | The executors work on those. The rate limit falls to its minimum, and hedges wait in the retry queues |
| 2.4 | The kill. Commands with an attempt on that replica can no longer be refused |
| 2.5 to 5.4 | Their retries share a slowly rising rate limit with new commands |

**Cause.** The headroom was so far above the capacity that any gain above 0 admitted the whole load, until the delay reached 150 ms.

**Fix.** The headroom's gain reaches 0 at 100 ms (`RateLimit`). **Cost:** a sudden rise waits earlier, and the simulated utilization falls by about one percentage point.

**Test.** `OverloadSimulationTest.answersWithinFiveSecondsOfASuddenOverloadAndACrash`. Its scenario with seeds 1 to 6:

| Variant | Slowest answer, s |
|---|---|
| Before | 5.18 to 5.76 |
| A request deadline of 4.9 s while a quorum is stalled | 4.99 to 6.01 |
| **No headroom from 100 ms** | 4.58 to 4.998 |
| No headroom from 75 ms, which single turns of a recovery storm exceed | 4.02 to 4.38 |

With that fix, one run of the command above on 8 idle cores took 6.2 s. Traces of the replicas, and of each slow batch in the client, showed three more causes:

| Cause | Fix | Cost |
|---|---|---|
| The first round trip of a burst, 550,000 commands, was admitted before any delay showed | New commands wait while the cluster has 40,000 more unexecuted ones than it has recently executed (`ExecutionWindow`). That admitted about 200,000 | In the simulator, the slowest command of a step from idle to the peak takes 340 instead of 213 ms. None is refused, except [on slow disks](burst-on-slow-disks-is-refused.md) |
| Each idle stream held a grant of 327,000 commands for up to 1 s. Clients spent those on all other replicas at once, and answers on these streams took 2 to 3 s. The hedges of those commands were lost in the crash, or filled the queues of retries | A grant is at most 24,000 plus twice the stream's pending commands | A client that moves over 80,000 commands/s to a distant replica can wait a round trip more |
| Replicas without CPU time fell silent in turn, which clients took for [congestion](hedge-storm.md). They left the killed replica only when its sockets closed, after 1.2 s | While a replica grants no credits, congestion extends the silence timeout by 500 ms instead of 2 s | A client with a slow uplink hedges sooner in an overload |

The window omits the busiest coordinator, so that a [recovery storm](storm-size-varies.md) keeps its size and the survivors keep admitting.

Every run in order, on 8 cores of a machine whose other cores were saturated. One more is omitted, because its tracing code threw exceptions. None had an unknown outcome.

| Code | Executed/s | Retried commands | Slowest answer, s |
|---|---|---|---|
| Before | 359,000 | 1,717,000 | 4.9 |
| The window and the silence timeout | 277,000; 304,000 | 1,961,000; 1,703,000 | 7.9; 6.3 |
| Also the grant | 302,000; 264,000 | 461,000; 570,000 | 4.2; 4.2 |

These runs vary too much to show a gain of the first two fixes on processes.

**Tests.** `OverloadSimulationTest.answersWithinFiveSecondsAtTwentyTimesTheCapacity` took 6.9 s, and takes 4.1 to 4.7 s with seeds 1 to 3. The window's step is scaled
with its rates. `StreamSessionTest.largeGrantNeedsPendingCommands` and `SlowUplinkTest.failsOverWithinOneAndAHalfSecondsDuringAnOverload` cover the others.
