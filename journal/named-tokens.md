# Named tokens, and reloading credentials

## Problem

One token granted everything: a partner that only had to read seats could refund them and download every owner. Changing a
token or a certificate took three rolling restarts.

## Where the tokens live

| Option | Assessment |
|---|---|
| In the replicated log | One command would reach all replicas. But a revocation would need a quorum, a rejoining replica could authenticate nobody, and a restored backup would revive revoked tokens. Not built |
| Signed tokens with an expiry | No table, but revoking one needs a table again. Not built |
| A file beside the certificates | On main. It travels like the other credentials. A replica can be missed, so each exports a checksum of its table and an alert compares them |

A secret has 256 random bits, so one SHA-256 suffices and is cheap enough for every request. `client-token` stays in plain text
with the scope `admin`, since existing deployments have it and replicas send it to each other.

A client keeps its named token in a file that is also called `client-token`. Copied to a replica by mistake, that file would
have made the token an admin's, even after its revocation. Named tokens therefore have a prefix that grants nothing there.

## Reloading

- **Polling, not a signal or inotify.** Kubernetes swaps a symbolic link, and sends no signal. Five small files twice a second cost nothing that shows.
- **Two equal reads before a load.** `cp` truncates first, and an empty token file is valid: it would have cancelled every named token's streams.
- **A handshake in memory before new certificates are used.** The TLS library accepts a certificate with another's key, and fails only when a peer connects.
- **Peer connections end when their authority is removed.** Otherwise a stolen key would keep a vote for as long as its connection lasted.

## Ending a revoked token's calls

A status would wait behind the stream's unsent output, and gRPC's call object is not thread-safe against the service's own
sender. The stream is reset on its event loop instead; the client's next call gets `UNAUTHENTICATED`. Unary calls are tracked
too, because one executes only when the client half-closes, which it can delay.

## Following the rotation with later features

Rotating the credentials of a running cluster, and then following the other runbooks, found two gaps. `member add` signed with the old `ca-key.pem`
and reported success, since it took the first certificate of `ca.pem` without comparing it with the key. It now selects the key's certificate, or fails.
And a running reader kept its old token for forwarded commands, while it stayed ready.
