# Faulty recoverers preempt the ballots of a bare quorum

**Found by** a developer (a model), with a script for the [sweeps' failures](simulator-findings.md#the-sweeps-of-050) with seven and eight replicas, whose seeds have other schedules today.

**How it showed.** Three of seven replicas kept sending, but received nothing for up to 1 s at a time. A fourth restarted, and had executed no command 5 s after it was up, in 3 of 24 schedules.
With five replicas, none of 24 failed, or two if the start counts too. Every attempt was refused in time. Pauses, restarts and late packets of the three caused no failure in 48 schedules.

**Cause.** In one trace, the whole cluster executed nothing for 7 s. The three missed their rivals' ballots, so they kept starting higher ones, whose replies they lost.
The healthy replicas yielded to each for about 1 s. They stop yielding to a rival that replaces its own ballot, but here the owner changed each time.
Contact with a quorum, which a ballot needs, lasts for 600 ms after the last heartbeat.

| Variant | Schedules over 4 s, of 30 |
|---|---|
| Before | 6 |
| Healthy replicas do not yield to a rival without a recent echo | 1 |
| No ballot unless a quorum was heard within 120 ms; the turn starts again | 0 |
| No ballot unless any peer was; the turn starts again | 0 |
| **The same, and the turn is kept** | 0 |

**Fix.** The last row (`RecoveryTrigger`), since it cannot starve a recoverer on lossy links: the next heartbeat from any peer ends the wait.

**Cost.** Where all heartbeats are over 120 ms apart, as with slow disks everywhere, a ballot can start one such gap later. A replica that still hears one peer competes as before.

**Test.** `CompetingRecoverersTest`. It runs 60 schedules, of which seed 9 failed before. That the sweeps' seeds had this cause is not shown.
