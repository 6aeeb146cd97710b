# A Python client that is forked during a TLS handshake hangs in the child

**Found by** a tester (a model): in 7 of 320 children of a parent that was opening connections, no call worked. **Open.**

**Cause.** A connection's thread holds OpenSSL's locks without the interpreter's lock, and a fork copies them as held. The client renews only Python's locks.

**Options, by reading; none was built.** A new TLS context in the child does not renew OpenSSL's global locks. A hook that makes `fork` wait for open handshakes would delay
every fork by up to 4 s beside a dead replica, and cover neither reads nor the program's other TLS connections. Fork before the first call, or use the start method `spawn`.

**Test.** `test_fork_copies_no_lock_of_a_handshake`, an expected failure. The earlier test forked an idle client without TLS.
