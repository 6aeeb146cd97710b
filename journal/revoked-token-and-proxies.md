# A revoked token on an open request, and callers that disabled the proxies

Found by testers (models) on 0.5.0.

**Revocation.** HTTP authenticated a request at its head. A caller could send the body, a refund, minutes after the revocation, and a long poll still delivered changes. The connection now authenticates again
at the end of the body, and before the response to a GET, if the tokens have changed. A command that was dispatched before the revocation keeps its result, since a 401 would deny that it has executed.
The tests had revoked tokens only between requests. Test: `NamedTokenTest`.

**nginx** counts a stream that is reset before its headers as a failed server. gRPC resets one at an expired deadline, so any caller could take all replicas out for 5 s.

| Option | Result |
|---|---|
| Send headers before every reset | grpc-java resets by itself in several places, and each missed one is an outage. |
| List the nearest replica again as a backup that never fails | A caller still diverts all traffic, and a dead machine is tried anyway. |
| **`max_fails=0`** | Chosen. While the nearest machine is unreachable, each request waits 1 s for the connect timeout. A closed port costs nothing. |

A GET with two headers of an obsolete WebSocket handshake also counted as a failure, because Netty waited for a body of 8 bytes. Only `Content-Length` and `Transfer-Encoding` now announce one.

**HAProxy** removed every replica in an overload, by reading: `/health/ready` is 503 then. Its check now accepts `OVERLOADED`. Tests: `ProxyConfigurationTest`, `ShortcutTest`.
