# A Python client that is forked during a TLS handshake hangs in the child

**Found by** a tester (a model): 2 and 9 of 300 children hung when their parent forked just after a read, since its query for the members was still connecting.

**Cause.** A connection's thread holds OpenSSL's locks without the interpreter's lock, and a fork copies them as held. The client renewed only Python's locks.

| Option | Verdict |
|---|---|
| A new TLS context in the child | It does not renew OpenSSL's global locks. |
| A fork waits for open handshakes | Up to 4 s per fork beside a paused replica. |
| **A fork waits for the computing steps of handshakes** | Chosen. The socket does not block, and the thread waits for the network between the steps. |

With only that, 2 of 600 children still hung. The first read of a connection processes the session tickets, so it is now such a step too. Then none of 1,200 did.

**Open.** A fork while 16 other threads were in calls hung 4 of 600 children, and 13 before. Guarding every read and write would give each call a lock, [which formed a convoy](client-burst-ends-unknown.md), and still not cover the program's other TLS connections.

**Tests.** `test_fork_copies_no_lock_of_a_handshake` fails without the fix, and has a variant for the first read. That for a call in another thread is expected to fail. The earlier test forked an idle client without TLS.
