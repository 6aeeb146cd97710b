# The age of a reader's answers

On separate machines, six of ten readers had a p99 age of 355 to 543 ms at 400,000 commands/s. The others had 0.7 to 2.5 s, and the target is 1 s.

## Where it comes from

| Part | Typical, ms | When it grows |
|---|---|---|
| The voter's watermark | 200 to 250: a commit, and the announcements of the farthest region | Its executor is starved or overloaded |
| The sequencer's polling | 0 to 10 | |
| The stream | Half a round trip | The voter is in another region, where one TCP connection hardly carries 31 MB/s |
| The follower | Under 10, [on a recorded feed](reader-throughput.md#one-reader-at-the-peak) | Reads starve it |
| A shared map | 0 to 100 | |

The four old readers followed a starved or a distant voter. A reader chose the nearest voter by one round trip, kept it for 5 minutes, and left it earlier only when it was over 2 s behind and falling further.
So a voter that stayed 1.9 s behind was kept, and so was a distant one after any failover.

## Choosing the source

Each answer with digests now has the voter's head, so a reader knows every voter's lag four times per second without another call. The cost of a voter is that lag plus three round trips.
The reader changes when another voter's highest cost in 2 s is 100 ms below the lowest of its source. It avoids a voter whose stream has failed for a minute, and asks a distant one to compress.

| Option | Verdict |
|---|---|
| Always the voter with the least lag | Not built. A new stream from another region needs about eight round trips to reach its rate, so each checkpoint of the near voter would cost more than it saves. |
| Two streams at once, and the first block counts | Not built. It hides stalls below 2 s too, but doubles the voters' work and sends the whole feed between regions for every reader. |
| The voter reports its own lag | Not built. A voter with a slow clock would look current. The reader subtracts the head from its own monotonic time instead. |

## A follower without CPU time

A second run on separate machines had p99 ages of 0.5 to 8.7 s. Samples of each second gave two causes:

- **The voter.** A plateau of 1.2 s, with or without reads, matched the lag of that reader's voter.
- **The host.** Under reads it withheld 1.8 to 3.5 of a reader's 8 cores. The follower then got 0.3 to 0.6 cores and fell behind by 0.3 s per second, to 5.4 s, although the guest had idle cores. When the reads stopped, it caught up at 0.9 s per second.

So the first remedy, a lower priority for the event loops, was a wrong guess: a host or a container's quota does not know the guest's priorities.
It is not enough on one machine either. With 8 saturated cores the age rose to 1.0 s in 14 s, and after a pause of 6 s the reader stayed 6.4 to 7.0 s old, and refused everything, until wrk stopped.

`ReadThrottle` now pauses all stale reads for up to 9 of every 10 ms while the follower is busy and its blocks are over 150 ms old. Reads then lose throughput instead of currency.
`SCHED_IDLE` for the loops was not built: it has the same blind spot, and any other busy process would stop the health checks and forwarded commands.

All rows are `bin/bench-one-reader` with 25,000 events, 600,000 commands/s and pipelined reads, one run each. The recorded feed has no delay. The lag is the reader's own metric, sampled each second.

| Reader | Priority only | Throttle only | Both |
|---|---|---|---|
| 8 cores, HTTPS, 2,000 connections: p99 age, ms | 1,048 | 326 | 291 |
| The same: reads/s | 827,000 | 573,000 | 758,000 |
| 3 cores, HTTP, 200 connections: p99 age, ms | 110 | 262 | 130 |
| The same: reads/s | 679,000 | 373,000 | 558,000 |

The priority stays, since it spares most pauses. The first column is from an earlier commit with a larger heap margin for small states, whose collector took 0.2 to 0.7 cores less; so the rates overstate the throttle's cost.

The first throttle measured only the time since a block was sent. Flow control keeps at most 8 MiB in transit, which is 150 to 260 ms, so a reader that was 5.7 s behind released its reads and gained only 0.07 s per second.
A block now states the source's backlog. After a pause of 4 s on 3 saturated cores, in alternating runs, the reader gained 0.27 and 0.39 s per second without that, and 0.49 and 0.68 with it.

The throttle costs single reads nothing that three alternating runs can show. With 8 cores, HTTP and the same soft heap limit, the reader served 408,000, 424,000 and 492,000 reads/s before, and 431,000, 435,000 and 433,000 after.
[On separate machines](feed-and-reader-targets.md), both fixes together still missed 1 s on four of ten readers. The choice of the source was not measured alone.
