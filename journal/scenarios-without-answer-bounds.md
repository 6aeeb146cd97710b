# Three scenarios did not check the 5 s promise

**Found by** a review of the checks that leave out what fails.

**Symptom and cause.** `soak`, `kill-all` and `power-loss-all` passed with any answer time and any number of unknown outcomes. The measures
covered the whole run, and the last two have no quorum for a part of it.

**Fix.** `soak` always has a quorum, and now has both limits for the whole run. The other two have them for the requests that were scheduled at least
5 s before the kill, or after the third replica was first ready again. A later loss of readiness exempts nothing. Requests are counted per second,
so up to 1 s more is omitted at each end. A run without a second after the outage fails.

**Measured,** one run each at 400,000/s, on 12 cores shared with other work. `soak` takes 30 minutes and was not run.

| Scenario | Slowest answer with a quorum | Unknown outcomes with a quorum |
|---|---|---|
| `kill-all` | 3,531 ms | 0 |
| `power-loss-all` | 2,211 ms | 0 |

**Test.** `RequirementTest` applies each scenario's requirements to a report with an answer after 5,001 ms and four unknown outcomes.
