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
