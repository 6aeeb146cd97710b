# A stale backoff delays the unanimous ballot

**Found by** a developer (a model), with the simulator (seed 6011518, n = 5, f = 0). Two replicas rejoined after a power loss. Two prefixes
stayed undecided for the 10 s that the check allows, and no unanimous ballot followed the last ordinary one.

**Cause.** `Recovery.onBallotSeen` scaled the backoff by the round trip and sync delay of the moment at which it saw a rival's ballot, and
stored the result. A wait of 1 s for an own sync turns 0.7 to 1.05 s into 5.4 to 8.1 s, even if the disk is fast again at once. The pause
after a preemption had the same mistake. The rival's ballot had lost its quorum, and only one replica starts unanimous ballots, so nobody
took over. The cluster refuses commands until the backoff ends; nothing is lost. With f = 2 it takes three reboots after one slow sync.

**Fix.** Both durations are stored unscaled, and scaled on each use. Seed 8001509 (n = 7, f = 3), in which the recoverer had been paused,
passes with it too.

**Cost.** A backoff now also grows if syncs or routes become slow while it runs.

**Test.** `UnanimousBallotTest.finishedSlowSyncDoesNotDelayUnanimousBallot`, with n = 5 and f = 2; both cases failed before.

Seed 8006118 failed with the same message and [another cause](rejoin-waits-for-extended-limit.md).
