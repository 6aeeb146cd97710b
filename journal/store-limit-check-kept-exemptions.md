# The check of the instance store limit kept every exemption

**Found by** a review of the checks that earlier commits had loosened.

**Symptom and cause.** Since d3c7a4c and 76e428e, `StateBoundsChecker` kept one maximum for the whole cluster and run. After one replica had replayed
a long log, every replica could exceed its limit by that much for ever.

**Fix.** A process may hold its limit plus what is exempt at that sample, or what it held at the previous sample. An excess can persist,
but cannot grow, return or move to another replica. A process's first sample is not checked, since it holds its whole log.

**Test.** `StateBoundsCheckerTest` reports those three kinds of excess to the checker. Seeds 1 to 500 passed on top of 4e67570, with 1,391 samples of a full store.

The check was loosened for exempt instances that arrive late or are pulled from a stuck peer. Those causes are not fixed, so a larger sweep can fail.
