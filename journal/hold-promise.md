# What a TTL counts from

**Problem.** The manual said that a TTL counts from the execution. An independent tester (a model) paused three of five replicas for 6 s
while a fourth proposed a hold of 5 s. The answer was `OK`, with an `expiresAtMs` in the past. A replica that was frozen with its clocks gave the same.
The expiry was true each time, and the sentence was false: a timestamp is fixed at the proposal, and execution can follow any time later.

| Option | Why not |
|---|---|
| Count from a time that is agreed at the commit | It costs a [second round trip](slow-clock-shortens-holds.md#a-retry-that-precedes-every-heartbeat), and the reply can still be delayed beyond any TTL. |
| Answer with a failure if the hold has expired at the reply | A retry must return the first result, and the reply can expire in the network just as well. |
| A new exit code for an expired hold | A hold with 1 ms left would still exit with 0, so a script has to read the expiry anyway, and the exit code would depend on the local clock. |

**Decision.** Promise only what no delay can break: the expiry is at least the request ID's time plus the TTL, and the hold ends at that
reported expiry. The inventory already did both, so no result changes. A client that creates its ID on its own clock can tell
that the TTL has run out by the same clock, which is what the CLI and `isExpired` use.

**What the checkers lacked.** The simulator's model executes the production inventory, so it agreed with any error in it. `HoldChecker` uses only
commands and results. Three planted bugs go into the replicas and the model alike: a TTL that ignores the ID, and an expiry that is 50 ms early or late.
The bench's model was exact already, but no test showed it. The promise check accepted a purchase up to 500 ms after the expiry, and now uses the feed's timestamp.

**Kept.** A retry with an old ID still waits for evidence of the current time, so that its TTL usually counts from its submission. That is no longer promised,
so the wait could be removed, at the price of shorter holds after a freeze.
