# Relaying around cut links

## Problem

The protocol counts votes only from peers that it reaches directly. In a star of links only the hub had a quorum, in a chain no end
had one, and after three reboots a single cut link kept the whole cluster down. Catch-up already passed decisions on, but no vote or probe.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Assessment |
|---|---|
| Forward single message types in the protocol | Each of votes, abstentions, limits and probes needs its own rule, and its own safety argument. |
| Send every message over all routes | No switching time, but at least four times the traffic, and duplicates to filter. |
| Ask any peer to forward when a peer is silent | Silence shows the inbound link, while the sender needs the outbound one. A dead peer attracts copies for good. |
| Link-state reports and source routes | One copy per message, no loop while tables disagree, and no state at a forwarder. |

Messages are not resequenced or sent again after a route change. The protocol tolerates loss and reordering, holding direct messages back would
delay them by the difference of the routes, and a replay buffer would cost the direct path memory. The price is the slowest request below:
what was sent before the switch has to be retransmitted or recovered.

A route's delay needs no round trip measurement. Each report has, per link, the arrival time minus the sender's departure time. The clocks are
unrelated, but the forwarders' offsets cancel in a sum, and the remainder is equal for all routes between the same ends.

## Gain

`bin/simulate --latency NAME --rate 200 --seeds 20`, on one build with `isRelaying` off and on. That build had hedging and the announcement
deadline, and the old admission rules. Each cell has p99 / slowest in ms.

| Schedule | Off | On |
|---|---|---|
| `none` | 205 / 209 | 205 / 209 |
| `pause` | 329 / 380 | 328 / 372 |
| `stutter` | 304 / 380 | 304 / 383 |
| `cut-link` | 364 / 608 | 250 / 418 |
| `star` | 8,583 / 9,755, and 17% refused | 1,022 / 1,696 |
| `link-chain` | 7,189 / 8,595, and 5% refused | 931 / 1,894 |
| `triangle-tail` | 2,248 / 4,148 | 496 / 1,607 |
| `one-way-cuts` | 738 / 1,647 | 736 / 1,634 |
| `flapping` | 1,118 / 1,387 | 1,113 / 1,368 |

In 250 seeds of `link-chain` at `--rate 100`, the slowest request took 1,954 ms.

On processes over UDP with TLS, on a busy 32-core machine, `bin/seatlog bench --scenario NAME --duration 20s` with seeds 11 to 13 executed every
command. The slowest took 1,305 to 1,618 ms in `star`, 1,256 to 1,596 ms in `link-chain`, and 1,142 to 1,198 ms in `triangle-tail`.

## What each rule prevents

Each test of `RoutingTest` below fails without its rule.

| Rule | Test |
|---|---|
| A new route uses only links that have worked for 500 ms. | `replicaThatReturnsFromAPartitionUsesNoForwarder` |
| A working route ends only when the direct link has worked as long. | `flappingLinkChangesTheRouteOnce` |
| A replica that has been paused keeps its routes for 500 ms. | `pauseChangesNoRoute` |
| A broken route without an alternative stays for 500 ms. | `shortPauseOfTheOnlyForwarderLosesNoMessage` |
| Reports expire. | `relayingToAReplicaEndsAfterItsDeath` |
| A restarted replica continues above its old sequence number. | `reportsOfARestartedReplicaReplaceThoseOfItsPreviousProcess` |
| A link that delivers only outdated reports is down. | `routeAvoidsALinkThatDeliversOnlyOldMessages` |

## Wrong guesses

- **Relaying would help `one-way-cuts` and `flapping`.** Both cut all links of one replica, so there is no route. Their slowest requests
  were those of its own clients, which stayed with a replica that could not send, or returned while it still stamped ahead.
- **A tick is early enough to notice the own pause.** The queued reports are handled before the first tick, and changed up to six routes.
- **Any traffic shows a working link.** In the simulator, packets that were seconds late kept a cut link in use.
- **5 s would hold on any route.** It did in every latency run of the five regions. After arbitrary faults, with links of up to 125 ms and up to eight replicas,
  43 of 1,386 partial partitions took longer, up to 11.7 s; 41 of them had three or four hops. In one trace, three recoverers started ballots
  within 160 ms, before any could hear another. The simulator therefore scales the limit by the route's round trip above 250 ms.
