# Planted bugs in the core

## Problem

A test of a consensus rule can pass for the wrong reason. The script may miss the interleaving, or a second rule may
hide the absence of the first. The scripted tests of `core` passed almost at once against code that had barely run, so
that result alone said little.

## Method

Each row below is one edit to one class of `core/src/main`, compiled in place of the original. The package `scenario`
and `PeerRecordsTest` then ran against it, or `ExecutorPropertyTest` for the last seven rows. The edits were never
committed. W is the executed watermark, S the staleness bound and L the highest timestamp limit.

The tests catch all 51. The last column counts the failing test methods. Many fail at an assertion on the rule itself,
such as the content of a vote, before an invariant is violated.

| Mutation | A test that catches it | Failing tests |
|---|---|---|
| Recovery skips validation | `ValidationTest.keepsAcceptedNopAfterDuplicateValidate` | 17 |
| One field for the promised and the accepted ballot | `BallotTest.choosesValueByAcceptedBallotRatherThanPromise` | 2 |
| The fast commit is not logged | `CommitTest.remembersFastCommitAcrossRestart` | 5 |
| Votes are not logged | `CommitTest.remembersVoteAcrossRestart` | 3 |
| Accepted dependencies are not logged | `LeaseTest.remembersAcceptedProposalAcrossRestart` | 1 |
| Accepted Nops are not logged | `BallotTest.reportsAcceptedNopOverRangeWithoutKnownInstance` | 2 |
| Promises are not logged | `BallotTest.remembersPromiseForUnknownInstanceAcrossRestart` | 1 |
| Abstentions are not logged | `NopBallotTest.deniesVoteAfterAbstaining` | 1 |
| A Nop's batch leaves the conflict index | `CommitTest.reportsConflictThatBecameNop` | 1 |
| A range reply omits accepted Nop intervals | `BallotTest.reportsAcceptedNopOverRangeWithoutKnownInstance` | 5 |
| A range reply omits committed Nop intervals | `BallotTest.reportsCommittedNopOverRangeWithoutKnownInstance` | 1 |
| A range reply omits decided instances | `BallotTest.reportsDecidedInstancesInRangeReply` | 3 |
| A partial range reply counts as complete | `BallotTest.proposesNothingBeyondEndOfPartialReply` | 1 |
| Truncated timestamps are reported as unused | `CompactionTest.answersTruncatedInsteadOfUnused` | 5 |
| The slow path does not widen | `CommitTest.widensSlowPathToItsOwnTimestamp` | 2 |
| A fast commit follows an Accept | `CommitTest.ignoresMatchingVoteAfterSendingAccept` | 14 |
| A fast commit follows a promise | `CommitTest.appliesOwnPreAcceptBeforeAnyOtherInput` | 1 |
| A lower ballot is not rejected | `BallotTest.rejectsAcceptBelowPromise` | 1 |
| Ballots have no owner | `BallotTest.neverReusesBallot` | 2 |
| Replies to an older ballot count | `BallotTest.countsNeitherOldNorRepeatedReplies` | 1 |
| An accepted Nop beats a higher ballot | `BallotTest.prefersDependenciesAcceptedAfterNop` | 2 |
| Validation ends without one member | `ValidationTest.needsValidationFromEveryMemberOfQuorum` | 2 |
| Validation does not index the batch | `ValidationTest.makesLaterVotesReportValidatedInstance` | 1 |
| Any Waiting suspect causes Nop | `ValidationTest.doesNotYieldToWaitingSuspectWithFewestWitnesses` | 2 |
| Waiting is ignored | `ValidationTest.yieldsToWaitingSuspectWithMoreWitnesses` | 1 |
| An abstention includes voted timestamps | `NopBallotTest.excludesInstanceWithFastQuorum` | 12 |
| An abstention includes accepted timestamps | `NopBallotTest.excludesInstanceAcceptedWithoutVote` | 2 |
| The Nop ballot ignores a higher promise | `NopBallotTest.acceptsNothingWithinPromiseOfHigherBallot` | 1 |
| A coordinator stamps inside its promise | `CommitTest.stampsAboveRangeThatItHasPromised` | 2 |
| A lease is not honoured once the policy is off | `LeaseTest.honoursLeaseDespiteSuspicionAndPolicy` | 17 |
| A lease is forgotten at a restart | `LeaseTest.honoursLeaseAfterRestartWithLookaheadOff` | 1 |
| The start of a lease is ignored | `LeaseTest.doesNotMergeLeasesAcrossGap` | 1 |
| The end of a lease is ignored | `LeaseTest.collectsVotesAfterLeaseExpires` | 1 |
| A decided range replaces a lease | `LeaseTest.needsLeaseFromReplicaWhoseNextSecondHoldsCommit` | 1 |
| The log is truncated at W instead of W−S | `CompactionTest.reportsExecutedConflictAfterRestartFromSnapshot` | 2 |
| A snapshot drops instances up to W instead of W−S | `CompactionTest.reportsExecutedConflictAfterRestartFromSnapshot` | 1 |
| The own previous instance is lost with the log's prefix | `CompactionTest.keepsOwnPreviousInstanceWhenLogIsTruncated` | 2 |
| A rejoin ends at L instead of L+S | `MembershipTest.votesOnlyOneStalenessBoundAboveItsOldLimit` | 2 |
| A rejoining replica votes before it has caught up | `MembershipTest.votesOnlyOneStalenessBoundAboveItsOldLimit` | 2 |
| A rejoin counts a reply from another empty disk | `MembershipTest.takesNoLimitFromAnotherReplicaWithEmptyDisk` | 1 |
| A rejoined replica announces from its forgotten previous instance | `MembershipTest.announcesNothingBelowItsRejoinPoint` | 1 |
| Messages of an old incarnation count | `MembershipTest.ignoresMessagesOfSupersededIncarnation` | 1 |
| A limit acknowledgement outlives its incarnation | `PeerRecordsTest.discountsAcknowledgementOfPeerThatHasSinceLostItsDisk` | 1 |
| A ballot starts without contact to a quorum | `LivenessTest.startsNoBallotWithoutContactToQuorum` | 1 |
| Edges are not pruned | `ExecutorPropertyTest.executesReferenceOrderAcrossSnapshotsOfAnyReplica` | 2 |
| A later instance that does not cover the source is skipped | `ExecutorPropertyTest.executesReferenceOrderAcrossSnapshotsOfAnyReplica` | 2 |
| A component is not sorted | `ExecutorPropertyTest.executesReferenceOrderAcrossSnapshotsOfAnyReplica` | 2 |
| Early execution ignores covered later instances | `ExecutorPropertyTest.executesReferenceOrderAcrossSnapshotsOfAnyReplica` | 2 |
| Early execution ignores earlier instances that are not yet known | `ExecutorPropertyTest.executesReferenceOrderAcrossSnapshotsOfAnyReplica` | 2 |
| Early execution ignores the request ID | `ExecutorPropertyTest.executesReferenceOrderAcrossSnapshotsOfAnyReplica` | 2 |
| A snapshot omits the commands executed above W | `ExecutorPropertyTest.executesReferenceOrderAcrossSnapshotsOfAnyReplica` | 1 |

The last mutation survived at first. The property compared only the state machine's histories, and the deduplication
table turned each repeated command into a `DUPLICATE` without effect. The property now also requires that the listener
sees each command once.

## Three mutations that survived

| Mutation | Why tests missed it | The test that now fails |
|---|---|---|
| `FileDisk.sync` does nothing | Crash tests use `SimulatedDisk`, and a killed process loses no unsynced write. | `SystemCallTest` |
| A tally adds the votes of a lower ballot to a higher one | No script gave one learner a minority in each of two ballots. | `BallotTest.countsAcceptsOfDifferentBallotsSeparately`, and the same for Nop |
| A restart forgets the reserved timestamps | See below. | `ReservationTest` |

`SystemCallTest` runs the log and the snapshot store under `strace`. It expects no fixed sequence of calls: whenever an
operation returns, each changed file and each directory with a new entry must have been synced. A counter in `FileDisk`
was rejected, because it would keep counting without the system call.

The forgotten reservation has an effect only if the restarted replica's cluster time is below its last announcement.
Even then, the simulator reported only a *commit* of an announced timestamp, and peers that have the announcement treat
the proposal as Nop. The first guess, that the simulator could not see the bug at all, was wrong: it needed more than
the 60 seeds of `SweepTest`. `AnnouncementChecker` now reports the proposal itself.

| `bin/simulate` with the mutation, on the core of 0.3.0 | Failing seeds of 1 to 918 | First |
|---|---|---|
| Decisions only | 6 | 341 |
| With `AnnouncementChecker` | 22 | 35 |

Without the mutation, seeds 1 to 3,000 pass. At one seed in 42, a change of the schedules can move the first failure
beyond 60 again, so the scripted test is the dependable one. Its first version passed with the mutation: it held the
replica's messages for 150 ms, in which the replica recovered its own range and so logged the announced timestamp.

## Real bugs that the tests found

| Bug | Evidence | Fix |
|---|---|---|
| A replica whose heartbeats arrived, but nothing else, reported a longer prefix than the others had. They pulled from it for ever instead of recovering its range. | No command was acknowledged in 5 s. | A peer that is ahead defers recovery by at most 1 s. |
| A replica that received only heartbeats repeated ballots on its own range, and each one made the other recoverers back off. | No command was acknowledged in 5 s. | After a ballot that no quorum answered, its owner pauses for 2 s. |
| Each edge search walked over all later instances on its key that covered it. | 100,000 instances on one key that all cover each other had not executed after 20 s, in any of three decision orders. | The searches share a `DecidedPrefix`; such a test takes about 1 s. |

The first guess for a quadratic case was wrong: a cycle, a chain and a plain queue on one key, each of 100,000
instances, took 0.4 to 1.4 s before the fix, including the construction of the input. Only pruned edges were slow.

Two other repairs were considered and not built. A pointer per node that skips a run of covering instances is
invalidated by each later source if the run is only widened to its own timestamps, so it stays quadratic; that pattern
is now a test. A range-minimum tree per key is not needed, because Visibility makes the upper bound of the query
redundant: a source covers every conflicting instance that does not cover it.
