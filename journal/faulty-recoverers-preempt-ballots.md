# Faulty recoverers preempt the ballots of a bare quorum

**Found by** a developer (a model), with a script for the [sweeps' failures](simulator-findings.md#the-sweeps-of-050) with seven and eight replicas, whose seeds have other schedules today. Still open.

**How it showed.** Three of seven replicas kept sending, but received nothing for up to 1 s at a time. A fourth restarted, and had executed no command 5 s after it was up, in 3 of 24 schedules.
With five replicas, none of 24 failed, or two if the start counts too. Every attempt was refused in time. Pauses, restarts and late packets of the three caused no failure in 48 schedules.

**Cause.** In one trace, the whole cluster executed nothing for 7 s. The three missed their rivals' ballots, so they kept starting higher ones, whose replies they lost.
The healthy replicas yielded to each for about 1 s. They stop yielding to a rival that replaces its own ballot, but here the owner changed each time.

**Test.** `CompetingRecoverersTest` is expected to fail.
