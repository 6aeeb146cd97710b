# The proxies keep connections to a failed replica

**Found by** a tester (a model).

| Proxy | Symptom | Cause | Fix |
|---|---|---|---|
| nginx | After a burst, the nearest machine failed. Seven of 15 holds took 5.4 to 9.6 s. | Up to 256 idle connections stayed for 60 s, and the connect timeout does not apply to them. | Idle connections expire after 1 s. |
| HAProxy | A Java client got `NO_QUORUM` for as long as the nearest replica was cut off from its peers. | A stream is one request, so it stayed on a server that was marked as down. | The gRPC port ends those sessions. |

A short read timeout in nginx was rejected, since long polls and streams share the upstreams.

**Cost.** An idle nginx makes a TLS handshake for its next request. During a rolling restart, HAProxy ends the streams of a stopping replica early, and the client retries their commands.

**Tests.** `ProxyConfigurationTest.nginxKeepsNoIdleConnections` and `haproxyEndsTheStreamsOfAReplicaThatIsNotReady`. The earlier ones stopped a process, which closes its connections.
