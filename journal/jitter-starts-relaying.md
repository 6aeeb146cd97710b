# Jitter starts relaying on a healthy link

**Found by** `LatencySimulationTest.stutterKeepsLatencyBounded`, after an unrelated change had moved its schedule. A command between two healthy replicas took 456 ms,
because their route led through a third one that paused.

**Cause.** [Link costs](lossy-forwarders.md) counted every overtaken probe as lost. Reports can leave within a millisecond of each other, and jitter reorders them.

**Fix.** A missing probe is charged after a full tick, unless it arrives by then with its usual delay.

**Cost.** Loss is noticed 25 to 50 ms later.

**Test.** `LinkCostTest`.
