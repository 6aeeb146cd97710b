# The learners' epoch served again after growth

**Found by** an independent tester (a model), on processes. Three replicas grew to five while one was down. Then one of the first three lost its disk, one returned to an image from
before the promotion, and the newcomers were cut off. Five members tolerate that, but the three served their old epoch, and sold a seat again.

**Cause.** The three rejoined by the rule for a power loss, which is right for f = 1: all are present, and only one is known to be lost. The promotion had raised f to 2,
and two disks can hide a seal. The only guard was the epoch in `cluster.toml`, and no tool wrote that of a promotion.

| Option | Why not |
|---|---|
| Only write the later epoch into the file | Safety would depend on a copy, and a machine's image includes the file. It is now written too. |
| Promote only once all voters have logged that the learners run | It needs a new record, so it cannot protect version 1. No voter could be down during a promotion. |
| Hear from one learner | It can be the one that has missed the promotion (`revival.pml -DONE_LEARNER_SUFFICES`). |
| Promote without raising f while a voter is absent | The cluster would look like five members, and tolerate the faults of three. |
| **Hear from all learners** | Chosen. They answer the existing `ChangeQuery`. |

That rule alone was not enough. If the third voter has been down since before `member add`, two old disks return to the epoch before the learners, which knows nobody to ask
(`-DPROMOTE_WITH_OUTDATED_VOTER`). So f rises only once every voter that stays has been heard in the learners' epoch. I first required only f+1 of them, which fails
for growth in two steps: three of four can omit one of the first three.

**Cost.** Both apply only to an addition that raises f.

- With a voter down since before the addition, the newcomers stay learners until it runs or is removed. `status` names it.
- After a power loss between the addition and the promotion, the voters wait for the learners or for `--trust-disk`. A single replica does so after a reboot.
  This cannot be avoided: images from before the learners' first start give the voters the same inputs.

My first version sent the learners a `Probe`, which a learner of 0.5.0 drops. A tester (a model) showed on processes that rebooted voters of the new release then waited for running learners of the old one.

[Retired epochs](retired-epochs.md) has what no protocol can exclude.

**Why no check found it.** The simulated operator wrote the latest epoch into the configuration of every host whose disk it replaced, which the real tools could not.
It now does so only where no protocol could help, and otherwise in one case of five. A fault sequence takes images, waits until f has risen, and restores them behind a partition.
It first ran in 28 of 1,000 seeds and found nothing, since few of those had grown from three to five. With an operator that prefers growth, 6 of 1,000 seeds violate Agreement on the old rules.
The models had one f for both epochs; `revival.pml -DIGNORE_LEARNERS` shows the bug.

**Tests.** `EpochChangeTest.twoOldDisksAndAnOutdatedMemberDoNotReviveTheEpochOfTheLearners` and `promotionThatRaisesFWaitsForAVoterThatHasNotHeardOfTheLearners`; `MembershipTest.growthToFiveWaitsUntilAMemberThatMissedItRunsOrIsRemoved`.
