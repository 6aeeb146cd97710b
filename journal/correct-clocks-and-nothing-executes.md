# Correct clocks, and nothing executes

**Found by** independent testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a suspend of all machines, or of the only running one, every request ID was in the future. | `System.nanoTime` stands still during a suspend. | The monotonic clock adds the suspended time that `/proc/uptime` shows, so a suspend is a pause. | `MonotonicClockTest` |
| Four replicas with one reset and one slow clock did not serve. | A clock that was known to be wrong did not reduce the number of others that can be. | It does. | `fourReplicasServeWithOneResetAndOneSlowClock` |
| A reset clock gave exit code 2, which systemd does not restart. | The certificate was not valid yet, which counted as invalid configuration. | New certificates are valid from 1970. Outside the validity period the exit code is 1. | `PeerTlsTest` |

**Cost.** One read of `/proc/uptime` per 100 ms. No machine was really suspended in a test; libfaketime stood in for that.

## Where the cluster cannot serve unaided

Each history on the left gives the replicas the same clock readings as the one on the right, where a later time would expire holds early.
`AmbiguousClocksTest` runs both.

| Cluster time stays behind | Cluster time is correct | Remedy |
|---|---|---|
| All machines are frozen for 20 s, and no monotonic clock counts it | All wall clocks step 20 s ahead | Stop all, then start all |
| The same on the only running machine, and four start | All wall clocks step 20 s ahead, and four restart | The same |
| Three start after 25 s, one of them 20 s slow | Three start after 5 s, two of them 20 s fast | Correct the clock, or start a fourth |

## An attempt to follow the wall clocks

The commit "Experiment: step to the wall clocks once they are over 10 s ahead" steps cluster time to the majority of the wall clocks, once all replicas are sampled.
That is the least that ends the first two rows unaided. But after a wrong step of all clocks by 20 s, cluster time was 20 s ahead, so every hold would end that much early.
It failed 10 of 82 tests of the clocks, among them steps of only a majority. An operator can undo a lag, but not a resold seat, so the experiment was reverted.

The opposite case, a start with fast clocks, cannot be undone in place: commands have executed at those timestamps, and their holds and request IDs have expired. It [needs a rewind](rewind-and-old-logs-need-an-operator.md).

Accepting the clients' request IDs without moving cluster time was not built. It changes results, and the deduplication table would keep each ID for the whole lag.
