# Old disks

## Problem

Release 0.3.0 detected a rollback only if a peer that had seen a later log position answered the probe. Stop two replicas, copy a
third one's directory, sell a seat, stop the rest, restore the copy, and start it with the first two: they are a quorum that has
never heard of the sale. Peers also kept positions mostly in memory, so a power loss of all five erased the witnesses. The
simulator hid both, because it dropped every probe reply that would have completed a quorum without a witness. 16 of the 27 cases
in `OldDiskTest` fail on 9333c9f, six of them with two different orders on one key.

No message can help: those three replicas have exactly the disks that three intact ones would have after a crash.

## Options

| Option | Safe with f old disks | After SIGKILL of all five | Why not |
|---|---|---|---|
| Peers log each other's positions with every vote | No | Three serve | The witnesses can be down. A vote that only a dead coordinator heard has none. |
| Every start is a rejoin | Yes | All five are needed | Breaks the promise that three replicas serve. |
| A counter in a second file on disk | No | Three serve | A disk image restores both. |
| Larger quorums, n ≥ 2f+r+1 for r old disks | Yes | Four serve, for r = 1 | Each command waits for a farther region. |
| A TPM or another monotonic counter | Yes | Three serve, also after reboots | Not on every machine, and not built for a write per sync. Not tried. |
| **A marker in memory, and a rejoin without it** | Yes | Three serve | Chosen. It costs availability after reboots. |

## Price in availability

- A rebooted replica votes about 4 s after its start instead of at once: the limit is 3 s ahead, and the staleness bound is 1 s.
- Until then it counts as failed. A reboot while two others are down stops the cluster until three replicas vote or all five run.
- After three or more reboots the cluster needs all five with every link between them, or `--trust-disk`.
- With all five it can still wait for the operator. That happened in 14 of 64,000 simulator seeds, about a fifth of which end
  with an unaided restart. It needs two conflicting instances that do not cover each other, so never with lookahead on.

Undetected: a machine restored with its memory while every witness is down, and a false `--trust-disk`.

## The marker

- **`/dev/shm`, not systemd's runtime directory.** `init` and a manual `server` run outside the unit and must find the same file.
  The directory must be on tmpfs, belong to the user and have mode 700; otherwise there is no marker, which is safe.
- **One `write` call, not a mapping.** Incarnation and position must change together under SIGKILL.
- **Named by the data directory as well as the identity** ([why both](stale-marker-validates-old-copy.md)). With the identity alone, a copy of a whole local cluster would
  find five markers ahead of it and never serve.
- **Written only once a rejoin has its incarnation.** The log itself records that it is unverified, so a second start cannot hide a
  rollback. That is not enough: a marker lowered to one old copy would pass a less old copy as current
  (`waitingOnOneOldDiskDoesNotValidateAnother`). It also lets an operator who mounted the wrong disk go back to the right one.

## Unanimous ballots

They reuse `RecoveryBallot` with Q = all. A separate merge of the five logs would have needed its own paging, retransmission and
validation. Three orderings of faults needed rules; they were found by reasoning, not by a seed:

1. At most f disks are old *at one time*, but a slow ballot can collect more than f forgetful replies, if one replica finishes its
   rejoin and another is rolled back. So a ballot, and the probe round of all n, is bound to one vector of incarnations.
2. A rolled-back owner can use a ballot number twice. So acceptors reject an equal number.
3. A late Accept of an old ballot can reach a replica that forgot a higher promise. So a rejoining replica accepts only in the
   unanimous ballot that this process promised.

Waiting for the operator whenever two conflicting instances are open would be simpler, but would hit many plain power losses.
Counting which replicas can have lost a *matching* vote leaves only the real ambiguity.

## Wrong guesses

- The first trigger was "no quorum votes". It fired at every ordinary start, in the moment before the first votes, and closed
  200 ms of every replica's timestamps. 2,500 seeds passed; over 20 scripted tests failed. Heartbeats now carry the `DiskState`.
- A unanimous ballot was dropped as soon as a quorum voted again. Its promises then blocked the first proposals for over a second
  (`RestartLatencyTest`).
- 43 of 64,000 seeds reported a vote on a rolled-back disk. The check was wrong, not the replica: it compared what the image had
  *sent* with what was sent later, and the image had also *synced* those records.

## A finished rejoin and restarts

Announcements of unused timestamps are logged only once a second. 0.3.0 logged the Nops below the rejoin point from memory, and so
missed those that were already truncated. The ledger now keeps the unlogged intervals, and writes them when a rejoin ends and with
each snapshot.

## Do the checks find mistakes?

| Planted change | Failing seeds |
|---|---|
| A missing marker counts as current | 20 of 1,055 |
| A quorum of replies ends a unanimous ballot | 6 of 1,500 |
| A rejoining coordinator's reply gives Nop | 3 of 1,500 |
| The marker is always written | None of 1,500; `OldDiskTest` has the schedule |

## `--trust-disk`

It is an offline step before the start, so the library has no setting that could stay on. The command refuses it on two consecutive
starts. Ignoring it with a warning would have kept a replica available, but would have left the option in the unit file until the
day that an image from before its first use is restored.
