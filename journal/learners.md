# Newcomers that copy first

## Problem

A newcomer was a voter from the epoch that added it, and down until it had copied the state. From three members to five, no other could fail
during a rebuild of minutes. The members that stayed had to be a quorum, so a single replica could not grow.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Download the chunks before the change | The restore, up to 2 s per million carts, would still count as down time. |
| A member that the quorum arithmetic skips | Every mask, vector and ballot would need the exception. |
| A protocol of its own that ships the log | It repeats snapshot transfer, pulls and their limits. |
| **The same core with an index above the voters'** | Chosen. Broadcasts reach it, vectors keep their size, and a voter takes only heartbeats, pulls, snapshot requests and epoch messages from it. |

An addition costs two epochs, and so two pauses. The voters propose the second by themselves, 2 s apart in the order of their indexes.

A learner has the final state with the voters, so it can found the next epoch. It has no incarnation, and a number on its disk would return with a rollback
(`promotion.pml -DNONCE_WITHOUT_MARKER`). So the seal names a nonce of its process; after a restart it rejoins.

Certificates are issued after the first epoch has started. Before that another newcomer can get the same ID.

## What the sweeps found

Of the first 1,000 seeds, 4 never served again. After these fixes, 2,000 new seeds passed, half of them with the catalog.

- A member whose former peers were all removed answered newcomers with its own notice, and a notice drew no reply.
- A snapshot from the first second of an epoch was cancelled for lack of the instances of the second before it, which no peer has.

Two seeds from before the learners showed that the only member that has started an epoch can lose its disk after the removed ones were stopped.
No further message closes that window. So the commands succeed only once f+1 members have started, and the simulated operator waits as long.

## When a retired epoch can serve again

At least n-f members have its seal, so a quorum of current disks recovers it. A rejoin without such a quorum needs all n members, of which at most f may
be known to have lost records. So all n must run, and at least one on an undetected rollback. Three cases needed only one or two, or ignored what was known:

| Case | Now |
|---|---|
| A member that was down heard of its removal, and forgot it at a restart | It logs the notice. |
| A replica with an old disk and a current `cluster.toml`, such as the first of a cluster that grew from one | It votes in no epoch before that of the file. |
| A whole machine from an old image | Clients name the latest epoch that they know, and it refuses them. |

[Retired epochs](retired-epochs.md) has the remaining cases.

## Measurements

At 400,000 commands/s on 32 cores, commit 86451b12. Every command executed, and every history was clean.

| Step of `change-members` | Slowest answer in three runs, ms |
|---|---|
| Five to three | 1,361, 1,374, 1,390 |
| Two learners | 915, 918, 901 |
| Their promotion | 1,001, 1,009, 986 |
| A kill, and a learner in place of that member | 1,235, 1,242, 1,287 |
| Five to three again | at most 925, 848, 863 |

One run of `rolling-upgrade` had a slowest answer of 705 ms over 12 restarts. A restart took 15 to 19 s and not the 11 s that I had assumed, so the load of 200 s
ended before the last three and the finalization, and the run failed `late_faults`. The scenario now lasts 330 s. [Later runs](scenario-runs.md) have the shorter pause.
