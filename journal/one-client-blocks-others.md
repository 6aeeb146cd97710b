# One client blocks others

An independent tester (a model) found the first two cases on d081118. [client-limits.md](client-limits.md) listed the other two.

| Case, on a replica process | Before | After | Cause |
|---|---|---|---|
| One connection leaves 90 seat maps unread | 20 of 20 maps of another client fail | 0 of 20 | One semaphore for all, and nothing revoked a permit |
| 64 HTTP clients read a map at 2 Mbit/s | 32 truncated | 0 | "Slow reader" measured the duration of the transfer |
| A backup download stalls | 4 of 4 later backups fail | Only the first of 4, started after 3 s | As the first. The 16 feed permits had the same fault |
| Idle connections arrive at a limit of 512, while 20 clients complete slow handshakes | 4 served; 1 if they share the address | 20 and 20 | The oldest unauthenticated connection was closed, whatever its source |

## Fix

- `StallDetector` samples what a response waits for: its HTTP/2 window, the connection's window or the socket.
  `TCP_NOTSENT_LOWAT` of 64 KiB keeps the kernel's send buffer from hiding a slow client's progress.
- `TransferLimiter` replaces the three semaphores. It caps each connection's seat maps, and closes a holder that has stalled for 5 s
  when another request needs its permits. HTTP maps take permits too, so that excess ones get 429 before the response budget cuts one off.
- The limit of 32 slow readers counts only command streams without progress. An HTTP connection buffers no flow control window,
  so the response budget suffices for it. That budget now evicts stalled sockets before large ones.
- `FairEvictionQueue` closes the oldest unauthenticated connection of the largest source.

## Cost and limits

- Unsent maps can take 192 MiB instead of 64, within the unchanged response budget. One connection has at most 128 maps pending.
- Evicting a holder closes its whole connection, because gRPC queues a call's status behind its unsent messages.
- A flood of TLS handshakes from a client's own address, or one from as many addresses as the limit, still displaces that client
  if it replaces all unauthenticated connections within its handshake. Before the token arrives, nothing tells them apart.
- A client with a token that keeps reading a backup slowly keeps its permit. The four history subscriptions are not revoked.

## Tests

`ClientIsolationTest` and `DescriptorLimitTest`.
