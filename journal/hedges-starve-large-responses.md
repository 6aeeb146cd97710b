# Hedges starve large responses in Node.js and Python

**Found by** a tester (a model), without any fault.

| Trigger | Symptom |
|---|---|
| A map of 8,000,000 seats at 600 KB/s | `UnavailableError` after 10 s. With one endpoint, it took 3.5 s. |
| A page of the feed with 2,048 carts of 256 items | Python failed at the same cursor for ever. No `limit` splits an instance. |

**Cause.** The hedge timer ignored that a response was arriving, so all five replicas sent it. No copy was cancelled, and Python decoded each, also after its call.
The Java client had [the same bug](hedges-starve-seat-map.md), and its fix was not carried over.

**Fix.** A read does not hedge while a response above 64 KiB is on schedule for the deadline. A further copy is then cancelled at its first bytes. So is one that is late and does not lead, and every copy when the call ends.
A response stalls after 1 s without input. The timeout does not end a page of the feed while it arrives or is decoded, since the caller cannot make it smaller.

**Wrong guesses.** Postponing the hedge is not enough: a replica can take longer than 250 ms for its first byte, and then all copies start together.
In the first version, attempts could start after the deadline, so that malformed large pages extended a call for ever.
It also allowed only two copies. Another tester (a model) slowed the paths to the two nearest replicas, and every map failed.

**Cost.** A response that stalls is hedged after 1 s instead of at once.

**Tests.** Four cases in each library's failover tests. Their mocks had only sent small responses.
