# A late replica stamps ahead

## Problem

With lookahead every command waits for every replica's timestamps. The [Nop ballot](nop-ballot.md) handles a silent replica,
but not one that is heard and late:

- With 200 ms per fsync on one replica, the others' p99 was over 500 ms for as long as that lasted.
- A replica that could not receive announced timestamps until it reached its limit, and then repeated the last one. That
  counted as a sign of life for another second: 1,382 ms in other regions.
- One `pause` run took 806 ms.

## Options

| Option | Verdict |
|---|---|
| Suspect a late replica and abstain from it | It stops coordinating, and its open instances need a ballot. A variant of this made the 5 s bound worse ([simulator-findings.md](simulator-findings.md)). |
| Lead by the excess of the round trip over its minimum | Not built. Overload raises all round trips, and the peer's disk is part of each. |
| **Lead by the lateness that the peers report** | A heartbeat has the peer's known prefixes, and echoes the last heartbeat that it got. Their difference is how long that peer would wait for this replica alone, whatever the current lead. |

A lead costs the replica's own clients its length, so one pause must not cause any: the lateness has to recur in three
windows. A replica that is catching up or has no quorum leads by 600 ms, since it is likely to stall. That applied at once
at first, and so delayed the first commands after every start.

Skipping timestamps is safe at any time. It is the same as a clock that steps forward, within the limit and with the usual
reservation in the log.

## Two smaller changes

- **The first abstention reaches 200 ms ahead, not 400 ms.** Abstentions are pipelined, so they only have to cover their own
  interval of 100 ms. The rest was paid by the clients of a wrongly suspected replica.
- **The suspicion timeout is at most 320 ms, not 400 ms.** A failure just after a gap costs that and three message delays,
  which was 775 ms of the 800 allowed.

The scripted slow disk also showed a false suspicion every 5 s: the longest gap was forgotten after that time, and replaced
by the next one, which is zero within a burst. Two windows now overlap.

## Results

Slowest request of another region, in ms. The real runs are at 400,000 commands/s, on a shared machine.

| Fault | Before | After |
|---|---|---|
| Slow disk after its first 2 s, virtual time (`StallTest`) | 545 and 575 without the lead | at most 380 |
| Slow disk after its first 2 s, real | p99 over 500 | 337 |
| Replica that hears nothing, virtual time | 430 to 450 without the lead | at most 400 |
| Replica that hears nothing, real | 1,382 | 390 |
| Replica that cannot send, real | | 546 |
| Pause of virginia for 10 s, real | 806 and 481 | 441 |
| Pause of sydney, tokyo, frankfurt and sao-paulo, real | | 406, 435, 420 and 430 |

A wrong guess: that the 806 ms came from the wake-up. A second run of the same code showed no suspicion after the wake-up, and
took 481 ms. A suspicion timeout of 400 ms, after a gap on a machine at a load average of 67, would explain it, but that
run's logs are gone.

## What remains

Two slow disks at once hide each other, since neither replica is late alone. A pause of 150 ms on a healthy replica is still
taken for a failure, and once cost its clients 1,148 ms, before the shorter abstention.
