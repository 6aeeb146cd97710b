# Node.js and Python clients stalled or crashed

Found by testers (models) on 0.5.0.

**A feed consumer stayed on a cut-off replica** for as long as the partition lasted. The replica answered empty pages with 200, and only their `stalenessMs` grew.

| Option | Result |
|---|---|
| The libraries reject a stale empty page | Leaves every other HTTP consumer, and installed libraries, stalled. |
| 503 whenever the replica has no quorum | Withholds the changes that it has, and misses a lagging replica or a reader. |
| **503 instead of an empty page at the head, above 5 s of staleness** | Chosen. A long poll ends as soon as that holds. |

**Cost:** while the whole cluster has no quorum, a consumer that has read everything gets 503, or `UnavailableError`, instead of empty pages. Only Java's subscription had been tested across a partition; `ClientConformanceTest` now covers all three.

**Python timed out on idle connections** that a firewall had dropped silently: each retry took the next one from the pool, and waited 4 s. A connection that has been idle for 5 s is no longer used, which costs a handshake after such a pause.
Node.js sends TCP keepalives, and was not affected. No test had left a connection idle; `test_failover.py` does now.

**A negative or textual `waitMs` ended the Node.js process.** It made the socket's timeout invalid, and `http.request` threw inside a promise that nobody awaited. The timeout now uses a clamped number, the replica
rejects the value, and any such exception fails only its attempt. The typed tests had passed only valid values. Test: `failover.test.ts`.
