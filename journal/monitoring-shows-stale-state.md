# Monitoring shows stale state as current

These were known from release 0.3.0. The page was checked in Chromium against five replica processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a pause of 6 s, the page showed "Live", five healthy regions and seats "as of 128 ms ago" | It rendered only on a response, or after a timeout of 10 s | Timers mark the overview unknown when a request takes 1.5 s, and age the seats. At 3 s the page said "does not answer" and "3.3 s ago" | `LivePageTest` |
| A peer that dies after the quorum is lost stays "Reachable" | A replica without a quorum starts no suspicion | A replica that does not serve shows unsuspected peers as "Unknown" | `OverviewTest` |
| A laggard shows its own execution rate as the cluster's | The lag was ignored | No rate unless it served, at most 1 s behind, at both ends of the interval | `OverviewTest` |
| `SeatlogRestarting` misses a full disk | A start that fails before the port opens is never scraped | It also fires after 3 minutes without a successful scrape | `alerts-test.yml` |

**Cost.** A live peer of a replica without a quorum is "Unknown" too. The age of the seats counts from the request, so the first map after a
pause looks older than it is. Prometheus cannot tell failing starts from a dead machine, so that is now critical after 3 minutes.

The log blamed a firewall whenever a peer's TCP keepalives arrived without UDP acknowledgments. By the code, a one-way partition
looks the same; that was not rerun. The message now names both causes.
