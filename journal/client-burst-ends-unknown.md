# A burst of calls ended as unknown on a healthy cluster

Found by a tester (a model) with the Node.js client of 0.5.0. The Python client had the same fault.

**How it showed.** 1,000 or 2,000 concurrent holds over TLS, on five idle replicas, nearly all ended as unknown, and after up to twice their timeout.

**Cause.** Each concurrent call opened a connection, in Node.js with a new TLS context. The hedge timer included that, so each call then opened one to every replica.
The handshakes saturated the client. An attempt that was still connecting at the deadline counted as sent, and was indeed sent after its call had ended.

| Option | Result |
|---|---|
| A limit on connections | Not built: it limits throughput to that number per round trip, and long polls can take them all. |
| A longer hedge delay | The tester's run with 9 s still left half of 2,000 unknown. |
| **A limit on concurrent handshakes** | Chosen. The pool grows without a bound, but requests wait in a queue for whichever connection is free first. |

**Fix.** Besides that queue: the hedge timer restarts when the request is sent, and a call does not hedge while its replica answers a backlog. Once one attempt is sent, the call's queued ones are withdrawn, and so
are all when it ends. A call that was never sent is refused. It leaves a backlog after three quarters of its timeout, because a FIFO queue would otherwise send every call just before its deadline.
Node.js also ended the open requests to a member when it learned of the removal; they now finish.

Single runs on a busy machine, five replicas with TLS:

| Client, concurrent calls | Before | After |
|---|---|---|
| Node.js, 1,000 | 440 unknown, 23 s, 4,804 connections | All `OK`, 1.9 s, 141 connections |
| Node.js, 2,000 | 1,992 unknown, 18 s | All `OK`, 4.0 s |
| Node.js, 20,000 | Not run | 5,635 `OK`, the others `OVERLOADED`, 9.7 s |
| Python, 1,000 threads | 935 unknown, 16 s | All `OK`, 2.4 s |
| Python, 2,000 threads | 1,557 unknown, 27 s | All `OK`, 8.4 s |
| CPU time of 2,000 calls with 20 open, Node.js and Python | 2.0 and 2.6 s | 2.1 and 2.7 s |

**Cost.** During a backlog, a request on a connection that has silently died waits for its 4 s timeout instead of a hedge. A cold client opens only 32 connections per two round trips to a distant replica.

**Tests.** `failover.test.ts` and `test_failover.py` have bursts. Earlier tests had at most a few dozen concurrent calls, and the load generators use the Java client.

## Python calls beyond their timeout

**Found by** a tester (a model). With 800 threads and three of five replicas killed, calls took up to 25 s instead of 10.
Stack samples showed 750 threads waiting for a replica's lock: each new owner first waits for the interpreter's lock, so they formed a convoy. Each call also retried every replica five times per second.

| Version | Calls over 12 s, of 1,600 | Slowest | Cores |
|---|---|---|---|
| Before | 106, 57 | 17.6, 15.9 s | Otherwise idle |
| After | 0, 0 | 11.5, 11.4 s | Otherwise idle |
| Before; without the lock; also with the backoff | 495; 171; 49 | 23.1; 23.9; 17.9 s | Saturated |

The pool now relies on atomic operations of its collections, a refused connection fails all queued requests at once, and retries back off to 1.6 s.
My first run without the lock passed only because the script's own start event had formed a convoy, which spread the load.
`test_backs_off_while_an_outcome_is_unknown` shows the backoff. `test_call_waits_for_no_lock_of_its_client` makes a call while every lock of the client is held.
It found one more lock on each call's path, that of the member list, which a call now skips if it is taken.
