# A minority of clocks sets cluster time

**Found by** an independent tester (a model), the first row. The second was a recorded limit, and the third came from reading the code.

| Holds expired early when | Cause | Fix |
|---|---|---|
| Cluster time led by 25 s, and three started, one an hour fast | The two correct clocks were before the stored time, so they counted as wrong. | The log also stores how far the wall clocks were behind. A clock is wrong only if it is a further retry window before that, since the clocks may have been corrected during the downtime. |
| One running replica had both clocks ahead, and two started | Its own wall clock confirmed its time. | A time needs a majority of all replicas, each by either of its clocks. A starting replica takes no more than that, or the median. |
| Time was provisional, and all clocks stepped | Provisional time followed any majority. | Each replica reports the step of its wall clock. A step counts only as a minority's correction. |

**Cost.** With only three replicas up, a slow clock holds a start back if its error is below the downtime plus the retry window, instead of
the downtime plus 2 s. That now also holds if one or two of the three kept running. See [cluster-time.md](cluster-time.md).

**Test.** `ClockEvidenceTest`; all 16 cases failed before.

**Rejected.** Never discarding a clock is safe, but one reset hardware clock would stop three replicas. Storing only the lead misses a
correction during the downtime; the margin alone misses a lead beyond the retry window.

**What remains.** A lead beyond the retry window that no running majority has shown looks like two reset clocks at the
next start of three, so the third is followed, and a fast one expires holds early. It takes a majority of fast clocks first, and telling the two apart is the rejected option above.
`ClockEvidenceTest.fastClockAddsNothingToLongLeadThatIsCorrectedDuringTheDowntime` is expected to fail. Jumps of monotonic clocks have [their own entry](monotonic-jump-expires-holds-early.md).
