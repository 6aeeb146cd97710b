# Sending past a slow sync

## Problem

Nothing left a replica before its log was synced. With the [deadline of 40 ms](announcement-deadline.md), one slow sync would make the
peers abstain, and turn a round trip of that replica's proposals into Nop.

## Options

| Option | Verdict |
|---|---|
| A leased proposal always leaves before its sync | Not built. It saves about 1 ms, but the coordinator's AcceptOk then travels separately. If the coordinator stops after reaching two of four peers, the votes split two against two, and a ballot of two round trips follows. Today those two peers commit |
| The log stage holds separate envelopes, and releases them when the sync is overdue | Not built: twice the messages in normal operation |
| **Send early only after a sync has taken 16 ms, and for 600 ms from then** | Chosen. Normal operation is unchanged, and only the proposals that wait at that moment are sent twice |

Clients leave a replica whose disk is slow, so it soon has no proposals. Its unused timestamps therefore leave early too (`Unused`). They
state the same as the previous-instance field of a proposal.

## What a crash can undo

| Forgotten | Rule |
|---|---|
| The proposal | It lies within a synced reservation, which a ballot decides after the restart |
| The log position | The message repeats the last synced one, and goes only to peers that have seen it |
| The own acceptance of a peer's Nops, which can stand in for that peer's lease | Such a proposal waits [until another replica has decided them](slow-disk-beside-a-down-replica.md) |
| Dependencies above the proposal's timestamp, which the next instance has to include | Such a proposal waits |

## Cost

Every restart now runs one ballot, and under load it skips up to 800 ms of timestamps instead of 400 ms. Starting that ballot at once,
or only when the prefix is stuck, made no measurable difference to the slowest of 15,000 seeds.

The gain of this change alone was not measured on processes. `EarlyMessagesTest` shows that the peers execute while one replica's sync hangs.
