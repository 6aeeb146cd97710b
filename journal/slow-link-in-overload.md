# In an overload, the Java client left commands on a slow link

**Found by** a developer (a model), from a lead of an independent tester (a model).

**How it showed.** Disk limits overloaded five replica processes at 70,000 commands/s, and the client's link to the nearest fell to 80 KB/s.
In two runs, 95,204 and 20,969 commands took over 5 s, and at most 8.5 s. In virtual time, slower links left commands unknown.

**Cause.** `attemptTimeout` did not apply in an overload, where a late answer is usually no sign of a fault. The answers that still came through
the link ruled out silence.

**Fix.** In an overload, `attemptTimeout` applies to commands that the link may delay, through the [hedge window](hedge-window.md).
A ping every quarter of `attemptTimeout` shows which commands only wait in the replica. Those are still not hedged.

**Cost.** Those pings. A replica that answers pings over half of `attemptTimeout` late looks like a slow link, and causes paced hedges.

**Left open.** With the fix, one run took at most 2.8 s, but the other still had 14,568 commands over 5 s, and at most 5.9 s. That run was not traced.
In virtual time, two things miss 5 s:

- A hedge follows `attemptTimeout` (1.8 s) and its rounds, and then waits in another overloaded replica. If replicas answer after 2.7 s,
  as the slowest answers of an overload on processes do, commands take 5.2 s. With 2.2 s they meet the bound.
- With answers after 2.2 s and other links that carry 5,000 commands/s each, a load of 8,000/s took up to 8.3 s.

**The second fix** is for the first of those. Where the replica reports a commit latency above `attemptTimeout`, commands on a slow link are hedged earlier by the excess, and at most by a quarter. They are the same hedges,
through the same window, so it adds no [storm](hedge-storm.md). The slowest command now takes 4.8 s. With that rule only during refusals, the last commands of the overload still took 5.2 s.
It was tested in virtual time only. The second case was not retried.

**Tests.** `SlowLinkBacklogTest.hedgesBacklogInAnOverload` and `sendsNoHedgeInAnOverloadForCommandsThatWaitInTheReplica`.
`hedgesBacklogIfOverloadedReplicasAnswerAfter2700Millis` fails without the second fix.
