# In an overload, the Java client left commands on a slow link

**Found by** a developer (a model), from a lead of an independent tester (a model).

**How it showed.** Disk limits overloaded five replica processes at 70,000 commands/s, and the client's link to the nearest fell to 80 KB/s.
In two runs, 95,204 and 20,969 commands took over 5 s, and at most 8.5 s. In virtual time, slower links left commands unknown.

**Cause.** `attemptTimeout` did not apply in an overload, where a late answer is usually no sign of a fault. The answers that still came through
the link ruled out silence.

**Fix.** In an overload, `attemptTimeout` applies to commands that the link may delay, through the [hedge window](hedge-window.md).
A ping every quarter of `attemptTimeout` shows which commands only wait in the replica. Those are still not hedged.

**Cost.** Those pings. A replica that answers pings over half of `attemptTimeout` late looks like a slow link, and causes paced hedges.

**Left open.** With the fix, one run took at most 2.8 s, but the other still had 14,568 commands over 5 s, and at most 5.9 s. That was not traced.

**Tests.** `SlowLinkBacklogTest.hedgesBacklogInAnOverload` and `sendsNoHedgeInAnOverloadForCommandsThatWaitInTheReplica`.
