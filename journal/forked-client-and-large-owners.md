# A forked Python client, and owners from 2^53

Found by a tester (a model) on 0.5.0: after a fork, 4 to 29% of the reads returned another worker's cart, since the processes shared idle sockets.

A call now compares the process ID, and starts with new connections and locks after a fork. `os.register_at_fork` would need a registry of all clients, and misses forks in C code.
Both HTTP libraries also compare a read's seat, cart, owner or event with the request, as they did for request IDs. No test had used a second process; `test_failover.py` does.

On numbered seats, JSON had every owner as a number, which JavaScript rounds from 2^53. All routes and the command line now quote it from there, as those of carts did, and accept a string.
A program that parses such an owner as a number must accept a string too. Test: `HttpApiTest`.
