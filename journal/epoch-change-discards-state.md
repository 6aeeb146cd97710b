# A crash during an epoch change discarded the state

**Found by** an independent tester (a model), on five processes with 2.4 million carts. Four replicas were killed in the 60 ms in which only the fifth had started
the next epoch. They restarted, and the fifth lost its disk. Nothing served again, and `backup --data-dir` refused the four intact directories.

**Cause.** An epoch is retired once f+1 members have reported its final state. A restarted reporter got 5 s after a notice, including its restore. It then logged
that it lacked the state, and no start read the earlier records again. The command line counted such members towards the exit code 0.

| Option | Why not |
|---|---|
| A longer timeout, or none during a restore | A backlog or a stall is as slow as a restore. |
| Wait whenever all instances up to the end are decided | One of them can depend on a later instance whose decision has left with the peers. The replica would wait for ever. |
| Log the report, and never leave without the state after it | Release 0.5.0 cannot read a new record, so clusters of version 1 would stay exposed. |
| Run the dependency graph on the protocol thread | It repeats the executor's work for up to a whole instance store. |
| **Give the executor all that the log has, and wait for its answer** | Chosen. It needs no new message or record. |

**Fix.**

- After a notice, a replica that may have the final state feeds all instances, whatever the clock says, and flushes the executor. Only the answer lets it leave without the state.
  My first condition for "may have" was the decided watermark. That is too strict: a peer's snapshot can reflect instances that are undecided here.
- A start executes the earlier records if they are decided through the end, whatever the log says. That recovers the directories that 0.5.0 has left.
- The offline backup executes epoch by epoch (`OfflineEpochExecutor`). It had refused every directory without a snapshot of its last epoch.
  It fails if a log says that it has the state but does not yield it. The simulator takes such a backup at every start of an epoch.
- `EpochStatus.has_state` says that the executor has passed the epoch's start, and the command line counts only that.

**Cost.** A replica that restarts during a change joins the next epoch after its restore. It could not have executed sooner, but it could have voted, which it [now does](epoch-waits-for-executor.md).

**Why no check found it.** A simulated restore took no time, stalls ended within 8 s and rarely met a crash at that step, and the model had no executor: having the state was one flag.
Now the simulator has restores of up to 12 s, crashes all other members at the first start of an epoch, and checks that no reporter leaves without the state.
On the old rules, 101 of 1,000 seeds fail that check, and `founding.pml -DLEAVE_ON_TIMER` loses the state.

**Tests.** `EpochChangeTest.finalStateSurvivesTheLossOfTheOnlyMemberThatHasStartedTheNextEpoch`, `EpochReplayTest`, `EpochAdminTest`.

## A race in the fix

`member list --update-config` writes an epoch only once a disk has its start. It asked once, so 25 ms after a promotion it exited with 5 although the members served; `MembershipTest` failed in one run of CI.
It now waits for that start, as the commands that change the epoch do.
