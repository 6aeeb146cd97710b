# Giving up on a silent replica after 40 ms

## Problem

With lookahead, every command waits for every replica's timestamps. Peers abstained from a silent replica only once they suspected
it, after 120 ms, or up to 320 ms if it had paused shortly before. They then reached 200 ms ahead plus the length of the silence, which the
replica's own clients paid on waking. [latency-simulation.md](latency-simulation.md) has that trace.

## Options

`bin/simulate --latency stutter`, in ms, with a client that does not hedge. The first row has 12 seeds and the others 24.
The commit "Abstain from a silent peer after 40 ms" selects the two alternatives with system properties.

| Rule | All regions: p99 / slowest | Other regions |
|---|---|---|
| Before | 606 / 966 | 367 / 580 |
| Abstain after 40 ms of silence, 20 ms ahead | 525 / 890 | 294 / 456 |
| **And stamp ahead by one message delay after a pause** | 452 / 705 | 290 / 466 |
| Instead of silence, a deadline on the timestamp: half a round trip and 40 ms after it | 452 / 721 | 290 / 393 |
| Silence, with the suspicion timeout also lowered to 50 ms | 451 / 697 | 289 / 466 |

In that version the slack followed each peer's longest gap of 5 s. That included the 60 ms heartbeats before the load began, so a
pause in the first seconds of a sale cost the others 402 ms. Gaps now count only under load, and fade within 2 s. With that, and 16 seeds:

| Rule | `stutter`, other regions: p99 / slowest | `pause`, other regions: slowest |
|---|---|---|
| 30 ms of silence | 275 / 345 | 339 |
| **40 ms** | 284 / 357 | 345 |
| 55 ms | 295 / 373 | 360 |
| Deadline on the timestamp | 282 / 350 | 345 |

## Choice

- **Silence, not the timestamp.** The two are within 7 ms. A deadline on the timestamp needs each link's one-way delay, and half a
  round trip is wrong by the clock offset and by any asymmetric route, which would be a permanent false alarm. They were compared
  only in the simulator, not on noisy machines.
- **40 ms, of which 8 are the announcement interval.** A proposal that is caught by a pause becomes Nop. If the pause is too short for the
  client to hedge, which it does after 40 ms, its commands take two round trips.
- **Suspicion keeps its timeout.** It also chooses recoverers and abandons ballots, where a false alarm is expensive, and lowering it gained nothing.

With [hedging](hedging.md) and [joining](joining.md), 24 seeds give 308 / 383 ms for `stutter`, and a slowest request of 387 ms for `pause`.

## Wrong guesses

- The lead grew with the length of the silence. After a partition, the first quorum then abstained 1.7 s ahead from a healthy replica that
  was heard 50 ms later (seed 1001209). It now grows with the time spent abstaining.
- The timestamps skipped after a pause were first remembered without the limit. One wrong clock reading then kept a replica
  in `CATCHING_UP` for good: 18 of 15,000 seeds failed.
- Abstaining from a replica whose prefix is stuck at a quorum was tried again. About 2% of the seeds then fail.
