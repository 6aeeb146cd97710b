# A slow peer moves a returning replica's timestamps ahead

**Found by** the simulator: other changes gave seed 1004768 a schedule in which a restarted member of a bare quorum of eight executed no command within 5 s.

**Cause.** A returning replica skips one round trip beyond its peers' abstentions, for those still in transit. It did so at every check, with the current estimate. Two faulty peers with round trips of 1.1 s came into contact
after the last abstention of the quorum, and so moved its timestamps a further 0.4 s ahead. Its first command then followed instances of those peers, whose recovery took another 1.8 s.

**Fix.** It skips once for each new bound of the abstentions. The round trip of the nearest quorum would also ignore such peers, but omits queues, in which abstentions wait too. **Cost:** none known.

**Test.** `PauseTest.longerRoundTripAfterTheLastAbstentionSkipsNoFurtherTimestamps` failed before. The fix gives the seed another schedule, so it was also applied only from the restart on: the same command then took 3.9 s.
