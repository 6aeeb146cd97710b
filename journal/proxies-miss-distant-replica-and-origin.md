# HAProxy never used a distant replica, and nginx's cache skipped the origin check

Found by a tester (a model) on 0.5.0.

**HAProxy** marked a healthy replica at a round trip of 140 to 250 ms as down, so a gateway answered 503 after the loss of its two nearest replicas. Without `timeout check`, the interval of 500 ms
limits the whole check: TCP, TLS and HTTP, which are three round trips. Adding `timeout check` alone does not suffice, since the interval then still limits the two round trips of the connection.
The interval and the check's timeout are now 1 s each, and a failed check is repeated after 250 ms. By those settings, a hung replica is removed within 3.25 s instead of 2 s, and a closed port within 1.25 s instead of 1 s.
nginx has no check, and its connect timeout of 1 s was enough.

**nginx** answered another web page's request from its cache, where the replica answers 403. No page could read that body. The cache key now has the headers that `OriginPolicy` reads.
Adding them to `Vary` would cover other caches too, but lengthens every response of the fastest path. A request with `Seatlog-Min-Epoch` already bypassed the cache, and now has a test.

**Tests.** `ProxyConfigurationTest` had run only on loopback, and without a browser's headers. It now also runs both proxies at 250 ms.
