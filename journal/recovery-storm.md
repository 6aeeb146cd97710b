# Recovering 50,000 instances in 2 s

## Problem

With a batch limit of 1, a replica died leading 55,000 open instances, and its clients sent them all again to one survivor.
The survivors executed nothing for 8 s, and 81% of the commands ended unknown. They suspected each other up to seven times,
and recovered 128,000 instances instead of 55,000.

All figures are single runs on 32 cores that other work shared, at load averages of 20 to 60. "Decided" is the time from the
kill until the decided watermark of the last survivor passes it, from `/metrics` every 40 ms.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Each check copied all open rounds to find the overdue ones | 545 of the protocol thread's 3,424 samples | A queue in the order of sending, and at most 64 retransmissions per check |
| Removal from the middle of one array of 57,000 nodes | 422 of the executor's 1,256 samples | `SortedLongMap`: arrays of at most 64 entries |
| Guava's range sets and maps, with one range per instance | 204 of 672 samples in `onAcceptNopOk` | `IntervalSet` and `IntervalMap` on that map |
| One Recover listed 57,000 intervals, and its answer as many unused ones | | Consecutive open instances share an interval; a proposal implies the unused timestamps before it |
| The size estimate cut an answer at 53,000 instances, so a second ballot was needed | | An estimate close to the encoding |
| Each instance took a Validate round | | None if a quorum has matching votes |
| Each Accept carried the batch again | | Not to a replica that reported it |
| One turn proposed 54,000 retries or sent 57,000 Accepts, with no heartbeat in between | The false suspicions | Limits per turn, and longer timeouts during a large ballot |

A false suspicion is what turned slow into stalled: it killed the ballot, and made the recoverer's own 54,000 retries the
next storm.

| State, in order | Decided | Slowest command |
|---|---|---|
| Before (9c7db15) | over 7 s | 81% unknown |
| All rows above, except `IntervalMap` and the longer suspicion timeouts | 1.70, 1.78 and 2.85 s | 3.2 and 3.3 s; 9% unknown in the third |
| With those | 1.61 and 1.95 s | 3.6 and 4.6 s |
| With the work per instance in methods of its own | 1.44, 1.47, 1.56 and 1.89 s | 2.9 to 4.5 s |

The changes of the second row were made together, so their separate gains are not known. The second and third rows include runs of
early variants of `recovery-storm-acknowledged`. The 1.89 s run was at a load average of 62. The 2.85 s run had a profiler
attached to one survivor, and its recoverer was suspected.

## Skipping validation

If the coordinator did not reply and n−f−1 repliers have a matching vote, the recoverer proposes the initial dependencies.

- **Agreement.** No replier has accepted a value, so the only possible earlier decision is a fast commit, with that value.
- **Visibility.** The coordinator's own vote always matches, and is durable before its PreAccept leaves. So the value is the
  union of a quorum's votes, like that of a slow path. A conflicting instance y gets votes or validations from a quorum,
  which includes one of these voters. If that voter saw y first, its matching vote shows that one of the two covers the other.
  Otherwise it raises its vote on y, or reports this instance as a suspect, unless one covers the other.

For n=5 and n=7 with default thresholds, an instance with more than the fewest witnesses now never waits. The rule
`WAITING_SUSPECT_WAITING` remains for n=8 and for a smaller e, so its scripted test has eight replicas.

## Batches without lookahead

In `recovery-storm`, all was decided after 0.92 s, but executed only after 1.67 s. A rare small batch took the fast path,
and its edge search indexed every pending key, about 1.4 million. Such a search now waits, as that of a wide instance does,
while many large batches are pending. The next run executed 0.09 s after its decision. The votes had the same fault: one small
batch indexed hundreds of large ones. They now use the index only for instances that are closer together than the batch
interval.

## Wrong guesses

- **The costs are superlinear.** Two were. Most of the rest was linear but interpreted, at about 10 µs per message: the
  warm-up runs no recovery and no single-command instances. A loop over 55,000 instances that runs once is never compiled,
  because that takes 60,000 iterations. Its body as a method is compiled after 200 calls.
- **Messages about ranges are needed for Accept too.** They would change the wire format, and were not needed for 2 s.

## What remains

- The recoverer is the next replica in index order, here tokyo, which also gets the failover traffic. Virginia's quorum is
  110 ms nearer per round, but replicas do not know each other's round trips.
- In `recovery-storm`, tokyo gets 250,000 retries at once on top of 340,000 commands/s, and refuses some. That is admission,
  not recovery.
- Replicas that are short of CPU time [miss the 5 s bound](retry-waits-exceed-bound.md):
  `RecoveryStormTest.answersWithinFiveSecondsWithInsufficientCpu` is expected to fail.

## Acknowledged commands

In `recovery-storm-unbatched` the dying replica hears no vote, so it acknowledges nothing. In `recovery-storm-acknowledged`
it hears votes again from 610 ms, and its outgoing links are cut at 780 ms, before any Commit can arrive. It answers its
clients until it is killed at 980 ms. The limit is 1.8 s from the kill, which is 2 s from the cut. In two runs it committed
11,896 and 11,774 of 59,212 instances, and a survivor recovered 54,859 and 55,606. All was decided 1.06 and 1.26 s after the kill.

The scenario requires 1,000 of Sydney's commands to execute without a retry; one run had 4,843. The load ends before the kill, so
their only attempt went to the dying replica.

Cutting the links at the moment of the kill loses only the Commits of the last 52 ms, whose commands had mostly not executed
yet. That variant could not show that an acknowledged command was recovered.

This scenario found one more false suspicion. The timeouts grew only once a replica had answered the Recover, but the
recoverer was suspected while it prepared that, and then had to recover 40,000 retries of its own. That happened in three of
four runs, which took 1.56 to 2.43 s. The timeouts now grow with the open instances of the suspect.
