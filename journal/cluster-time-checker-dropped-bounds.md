# The cluster time checker dropped its bounds

**Found by** a model's review of the checks. After one start under a wrong majority, or one monotonic jump among few replicas,
`ClusterTimeChecker` checked nothing for the rest of the run. A corrected clock still counted as wrong. Clients took their request IDs from
cluster time, so they could not notice that it was behind.

**Fix.** Only clocks that are wrong now count. A start under a wrong majority moves the bounds to those clocks, and a wrong minority moves
them by no more than 1.8 s per monotonic jump. The bound of the lag narrows again. Clients use the true time unless a fault excuses the error.

**Test.** `ClusterTimeCheckerTest`.
