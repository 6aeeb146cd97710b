# nginx served cached maps to a revoked token

**Found by** a developer (a model), by reading. A revocation must apply within 2 s. Behind the shipped nginx configuration, a revoked token got cached maps
for up to 2 s after the replica had begun to reject it. At first only the manual was changed, which weakened the promise.

**Cause.** A replica needs up to 1 s: two polls of the token file with equal content. nginx counts whole seconds, so an entry with `max-age=1` lasts 1 to 2 s, and a hit asks no replica.

| Option | Result |
|---|---|
| `auth_request` before each hit | Every read reaches a replica again. A cached authorization has the same delay. |
| `X-Accel-Expires` with the replica's current second | Depends on two machines' clocks, and leaves no margin. |
| A faster poll | The cache alone can take the 2 s. |
| **The current half second in the cache key** | Chosen. A replica has authenticated an entry's request within the same half second as each of its hits. It needs no new replica. |

**Cost.** nginx fetches a popular map twice per second and token, instead of once in 2 s, and writes a new file each time; unused ones expire after 2 s.
A request that arrives during that fetch waits for the cache lock, whose timeout is now 100 ms instead of 500. Hits have `Age: 1` instead of 2.

**Test.** `ProxyConfigurationTest.nginxServesNoCachedMapHalfASecondAfterTheReplicaRejectsItsToken` got 200 without the fix. The earlier test of a revocation read a seat, which is never cached. The simulator has no proxy.
