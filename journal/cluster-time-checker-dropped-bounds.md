# The cluster time checker dropped its bounds

**Found by** a model's review of the checks. After one start under a wrong majority, or one monotonic jump among few replicas,
`ClusterTimeChecker` checked nothing for the rest of the run. A corrected clock still counted as wrong. Clients took their request IDs from
cluster time, so they could not notice that it was behind.

**Fix.** Only clocks that are wrong now count. A start under a wrong majority moves the bounds to those clocks, and a wrong minority moves
them by no more than 1.8 s per monotonic jump. The bound of the lag narrows again. Clients use the true time unless a fault excuses the error.

A second review by a model found that the bound of the lead never narrowed, and that clients followed any error after an excused fault. Now:

- Both bounds narrow, also while a replica is down. The slew counts only under a wrong majority.
- A monotonic jump excuses only its own replica. Every executed timestamp is checked, which is the promise itself.
- A running replica may not follow a suspended one while no wall clock is slow.
- Clients follow cluster time only by the excused amount, and a provisional time only without a majority of correct clocks in their quorum.

The [early executions](monotonic-jump-expires-holds-early.md) that the old bounds allowed were fixed first.

**Test.** `ClusterTimeCheckerTest`.
