# Deciding a silent replica's future

## Problem

With lookahead every command waits for every replica's timestamps, so a silent replica stalls all seats until its range is
decided. The target is 800 ms for the slowest request in another region, and the aim 500 ms.

## Options

By arithmetic, for the death of virginia with a suspicion timeout of 120 ms. The survivors are 105 to 250 ms apart.

| Option | Message delays after the suspicion | Stall |
|---|---|---|
| Report to a recoverer, which runs Recover and Accept | 5 | about 800 ms |
| The report doubles as the promise to a fixed recoverer | 3 | about 570 ms |
| **The report goes to all, and ballot 1 carries only Nop** | 2 | about 430 ms |
| n−1 fences commit Nop | 1, but from the farthest replica | about 350 ms; unsafe with leases |

A ballot needs one owner only so that it carries one value. If ballot 1 can carry nothing but Nop, everyone who sees a
quorum of its promises may propose in it. That was built first, so the first two rows were never measured. With virginia
paused at 400,000/s, the slowest requests of sydney, frankfurt and sao-paulo took 456, 490 and 494 ms.

The same mechanism keeps the watermark moving past a dead replica, so there is no periodic range recovery.

## Consequences

- **A false suspicion by one replica is harmless** while enough others vote. With exactly a quorum up, the suspect stamps
  above the abstention and recovers its own open instances.
- **A false suspicion by a quorum** costs the suspect's clients the first abstention's lead. The suspicion timeout
  therefore adapts to recent gaps. Both limits were 400 ms, and are now lower ([timestamp-lead.md](timestamp-lead.md)).
- **The staleness bound is 1 s, not 3 s.** Leases need a dead replica's range decided a whole bound ahead, and it cannot
  coordinate until its clock reaches the end of that range. With 3 s, that alone would take most of the 5 s in which a
  paused replica should serve again. The cost is that commands on unrelated seats wait if a recovery takes over 1 s.
- **Leases reach 2 s ahead, not 200 ms.** A dead replica's last lease then lasts until its Nop range is a bound ahead, and
  the others never fall back to PreAccept in between.

## One promise per coordinator

Promises could be an interval map. Promising more than was asked is always safe, so an acceptor keeps one ballot and one
end timestamp per coordinator. Two recoverers of disjoint ranges now preempt each other, which the turn-taking hides.
