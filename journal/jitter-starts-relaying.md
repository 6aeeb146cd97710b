# Jitter starts relaying on a healthy link

**Found by** `LatencySimulationTest.stutterKeepsLatencyBounded`, after an unrelated change had moved its schedule. A command between two healthy replicas took 456 ms,
because their route led through a third one that paused.

**Cause.** A report between two ticks repeats the last probe number. If the next probe overtook it, the [link's cost](lossy-forwarders.md) took the lower number for
a restart of the sender, and then counted that probe as lost.

**Fix.** A number that is only slightly lower is ignored. The slowest command outside the paused region then took 358 ms in 40 seeds, instead of 508 ms. It has no known cost.

**A failed fix.** Waiting a tick before counting a missing probe made the test pass, but only by moving the schedule again: 10 of 40 seeds still exceeded 380 ms.

**Test.** `LinkCostTest`.
