# A Python client that is forked during a TLS handshake hangs in the child

**Found by** a tester (a model): 2 and 9 of 300 children hung when their parent forked just after a read, since its query for the members was still connecting.

**Cause.** A connection's thread holds OpenSSL's locks without the interpreter's lock, and a fork copies them as held. The client renewed only Python's locks.

| Option | Verdict |
|---|---|
| A new TLS context in the child | It does not renew OpenSSL's global locks. |
| A fork waits for open handshakes | Up to 4 s per fork beside a paused replica. |
| **A fork waits for the computing steps of handshakes** | Chosen. The socket does not block, and the thread waits for the network between the steps. |

**Limits.** Reads, writes and the program's other TLS connections are not covered. They hold such locks far more briefly.

**Test.** `test_fork_copies_no_lock_of_a_handshake`, which fails without the fix. The earlier test forked an idle client without TLS.
