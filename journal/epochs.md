# Epochs

## Problem

Every upgrade stopped all replicas, and going from three to five took a backup and a new cluster. The replica count is in every
dependency vector, ballot, mask and quorum, and the log has no exact cut: it orders only conflicting commands.

## Options

None of the rejected ones was built; the figures for them are estimates for round trips of 250 ms.

| Option | Pause | Why not |
|---|---|---|
| Change quorums in place, by timestamp | None | Visibility, recovery, leases, limits and the clock majority each need an argument across two quorum systems. |
| Seal, save a snapshot, and `init` a new log from it | The save, and about 2 s of a cold start | Grows with the state. |
| Seal, and run both epochs side by side | About none | Two cores share one state machine and one chunk store. A member whose old epoch cannot finish must switch between two sources of state, and back again if the new source fails. |
| **Seal, and replace the core in the same log** | Three round trips | Chosen. Founding is one log record; executor, table, files and marker continue. |

## What trying to break it changed

- **"Found if the disk is current in the old epoch" is unsafe.** A member founds, votes and is wiped; it rejoins the *old* epoch through
  members that have not left yet, is current again, and founds again. `founding.pml -DFOUND_TWICE` shows it. My first repair, "no rejoin after the
  seal's timestamp", depended on the size of limits. The seal now names the incarnations that may found, from a query just before it.
- **A replica must not leave as soon as it has the final state.** It withdraws its votes, so its disk would be the only copy
  (`-DLEAVE_ALONE`). It waits for f+1 continuing members, which costs one message delay. Removed members wait for a notice (`-DREMOVED_LEAVES_EARLY`).
- **A member without the state must not decide the earlier timestamps as Nop.** Abstentions from a newcomer reach back to 0, and would have let it execute on
  an empty state. The instance store ignores Nops before the epoch's start, so that range is a gap, and catch-up fetches a snapshot.
- **Newcomers on empty disks counted as lost.** From three to five, one more lost disk then exceeded f. They are now [learners](learners.md) first.
- The model first reported a lost final state after two wipes. That was its own error: a rejoin decides everything up to the highest limit,
  which is past the end.
- The simulator first told requests apart by a capacity value. That made every change need all members, so no change ran with a member down.
  A scripted test showed it; 600 seeds had passed.

## The fence

The first idea was to block nodes in the graph. It is enough to treat an undecided seal as *unknown*: everything after its end covers it,
and nothing executes before all that it covers is known, early execution included. `Fence` has under 100 lines and the graph is unchanged.

## The pause

A cold core needs a probe, clock samples with a grace of 400 ms, a limit, and 600 ms to suspect a silent newcomer. A founder skips the probe, inherits its
clock, and starts with the non-founders suspected. Commands that arrive meanwhile are held with their arrival time, since an aged request ID
would cost a round trip to verify the clock.

The slowest command is the first one that is held. In round trips between the replicas, from the end T of the epoch:

| Step | Limit | First version | Now |
|---|---|---|---|
| The last instances are decided and executed | 1 | 1 | 1 |
| f+1 members report that | 0.5 | 0.5 | 0.5 |
| New heartbeats show a quorum and give clock samples | 0 | 1 | 0 |
| The held commands commit | 1 | 1 | 1 |
| Margin before T, timers and syncs; a Commit message while there are no leases | 0 | 0.2 | 0.4 |
| Slowest answer in `EpochChangeTest`, at round trips of 200 ms | 500 ms | 736 ms | 582 ms |

The totals are measured, and the steps follow from the messages. A founder now keeps the contacts and clock samples of the members that stay, and
keeps the messages of peers that have started slightly earlier; without the latter, the first proposals would need a retransmission.

The rest of the 1.4 s in `change-members` was distance. Among Sydney, Tokyo and Frankfurt, the clients of the two removed regions wait 380 ms for every command.
Overlapping the report with the first commit would need votes in an epoch whose state may still be lost; I did not try it.

## What grew with the state

The change itself copies nothing. But it aborted a checkpoint in progress, whose cleared marks made the next one write every record and the whole
deduplication table. A large state under load is nearly always being captured. The capture now continues, unless the capacity or the cluster version changes.
In 400 seeds with the catalog, 430 captures crossed an epoch.

The pause does not grow. Slowest answers of `change-members` on 32 idle cores, in ms. The columns were not run alternately, and the first predates other changes too.

| Step | Numbered seats at 400,000/s, first version, three runs | The same now, one run | 50,000 events at 200,000/s with two readers, one run |
|---|---|---|---|
| Five to three | 1,361 to 1,390 | 811 | 907 |
| Two learners | 901 to 918 | 951 | 957 |
| Their promotion | 986 to 1,009 | 973 | 1,806, with the next step |
| A kill, and a learner in place of that member | 1,235 to 1,287 | 861 | 2,480, and 83,671 refusals |
| Five to three again | 848 to 925 | 694 | After the load |

The two steps that start from three members did not gain. The learners of the large catalog needed 95 s, so the kill followed their promotion within a second,
and the next change at once. That is not traced. The readers answered all 2,601,996 reads, at most 1.4 s old, and the history was clean.

One thing still grows: a member that is down during a change, or whose executor is over 5 s behind, needs a transfer and a restore. Its peers keep no instances of the earlier epoch.

## What an upgrade test with readers showed

- **A reader ignored the cluster version.** After a finalization it would have replayed changes by the old rules, and only its own release can stop that.
  A connected reader that is too old now blocks the finalization, and any other stops when it hears of it.
- **The second build had lost its difference.** Its proxy forwarded the new `createBatchProcessor`, which bypassed its `execute`.
- **The second build replaced only the voters' state machine,** so its reader could not load the new format and stayed `STARTING`. Readers now use it too, and
  `RollingUpgradeTest.upgradedReaderFollowsTheFinalizationAndLoadsTheNewFormat` takes one across the change.
