# Abandoned TLS handshakes kept an overload alive

**Found by** a tester (a model). With 600 commands/s on 1,800 connections through the shipped nginx, one replica paused for 3 s. Answers then took about 6 s until the run ended. **Partly fixed.**

**Cause.** Each waiting request opens a connection, and nginx abandons it after its connect timeout of 1 s, which includes the handshake. Whichever side is saturated by handshakes then finishes them too late:

- A replica computed each queued handshake, also after its client had closed the connection.
- A single nginx worker is saturated by about 750 attempts per second, and misses its own timeouts.

**Fix.** Before it reads a TLS connection's first bytes, a replica asks the kernel whether the peer has closed it, and then closes it too. That costs one `getsockopt` per connection, and needs epoll.

One run each, on a busy machine:

| nginx workers | Change | Median per 5 s after the pause, ms |
|---|---|---|
| 4 | None | 1,068, 340, 135, 1,047, 701; the replica stayed at 2.4 to 3.8 cores |
| 4 | **The fix** | 1,073, 34, 15, 15, 17 |
| 1 | The fix | 2,700 to 5,000 for 40 s |
| 1 | Also `keepalive 8192` | 3,300 to 5,900; the worker used 0.8 cores |

**Wrong guess:** that the replicas were the bottleneck of the tester's run, which had one worker. A direct client's latency of 300 ms contradicted that.

**Open:** an nginx that lacks the CPU time for one handshake per request stays overloaded. A longer connect timeout raises that threshold, but is added to every request while the nearest machine is unreachable,
and `max_conns` would limit the throughput; neither was run. The tester once saw HAProxy mark healthy replicas down in a similar state, which was not reproduced.

**Test.** `AbandonedHandshakeTest`, whose HTTP case fails without the fix. The open part depends on the machine's speed, and has no test. No proxy test has a load, and the simulator has no TLS.
