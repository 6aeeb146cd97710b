# A store exceeds the simulator's bound (open)

**Found by** the simulator, with seed 21036305.

**How it showed.** One of seven replicas retained 177,527 bytes, against a bound of 176,193.

**Cause.** Not traced, so it may be in the store or in the checker's bound. No fix was tried.

**Test.** `SweepTest.storeStaysWithinItsBound` is expected to fail. It runs the seed, and has no script.
