# Simulator: what makes random schedules find bugs

**Problem.** A simulator that passes proves little unless it fails on a wrong protocol. The measure used here is the number
of seeds needed to find each planted bug.

**General faults only.** Each seed enabled a random subset of 17 fault kinds, and some seeds had constant loss for the
message types of the commit protocol. It found an unsynced fast commit in 4 of 197 seeds, acknowledgment at commit in 5 of
13 and a broken lease in 4 of 127. But 400 seeds found neither a skipped validation nor a single ballot field, although 2,500
seeds had reached 15 of the 16 recovery branches. Wrong guess: that reaching a branch tests it. A skipped validation is
visible only if the suspect has committed, and `COMMITTED_SUSPECT` occurred 42 times in those 2,500 seeds.

**A profile for competing recoveries.** Lookahead is off, there are 1 or 4 seats, and a spurious ballot starts every 3 to
50 ms. Loss comes in bursts, by message type: 90 to 100% of Pull, so that catch-up does not spread proposals, and 30 to 80%
of PreAccept. The bursts need pauses, because a replica refuses commands once execution lags by 2.5 s. In the same change,
a Nop that a quorum has accepted began to count as decided, even if no replica learns it; the two were not measured apart.

| Seeds of this profile only | Skipped validation | One ballot field |
|---|---|---|
| A ballot every 3 to 50 ms; 20% reach up to 1 s ahead | 4 of 500 | 12 of 38 |
| Every 3 to 20 ms; 0.5% reach ahead | 4 of 400 | |
| Every 20 to 150 ms; 0.5% reach ahead | 2 of 400 | |

The profile now takes 30% of the seeds. In that mix, the planted bugs were found in 3 of 1,381 seeds (validation), 4 of 34
(ballot field), 3 of 77 (unsynced commit), 7 of 11 (acknowledgment) and 4 of 62 (lease). Validation is too rare for a quick
test, and any change to the core changes what a seed does, so its test is scripted. The other four tests search.

**Progress is checked while the other replicas still fail.** With the replicas outside the quorum simply down, the
liveness logic is hardly tested: nearly all liveness bugs in [simulator-findings.md](simulator-findings.md) need a peer that
is reachable but unreliable.

**Speed.** A seed simulates about 11 s and takes about 0.35 s of one core.

**One check was wrong.** It compared the retained bytes with the limit at an arbitrary instant, and three seeds exceeded
it by about one proposal, stored since the replica's last periodic check. It now takes the minimum over 50 ms, against
the same limit.
