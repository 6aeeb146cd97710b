# Old images of a retired epoch

## Problem

A replica learned of a later epoch only by asking, and members stopped listening to a removed one after 10 s. The transport also refused
every member ID that the configuration lacked. The simulator connects all hosts, so it showed none of this:

- A member that was down during its removal stayed `STARTING` for ever.
- A member whose peers had all been replaced needed a new `cluster.toml`.
- After growth from one replica, an old image of that machine served its state to new clients, although every current member could reach it.
  That held even if it was still a member: it refused the others' connections. `MembershipTest` had asserted that it serves.

## Options

| Option | Why not |
|---|---|
| Members accept connections from removed ones, and answer with a notice | The image of a single replica knows nobody to ask. A removed certificate would open connections again. |
| A client's `seatlog-min-epoch` header stops the replica | Any token could stop the cluster. The header only refuses that client. |
| Every start of all members without position markers waits for an operator | That is also a power loss, which must need none. |
| A disk expires after some hours without a write | A younger image passes, and a cluster that was switched off for a weekend does not. |
| **Members tell the former ones for ever** | Chosen. |

The seal lists the last 32 former members with their addresses, so restarts and snapshots keep them. A replica accepts a certificate whose ID is above
all that it knows. A rejoin casts its first vote no sooner than 2.56 s after its start: a connection attempt comes once per second, and takes up to six round trips.
That is a lower bound and no addition, and a rejoin beside running peers takes longer anyway.

Two costs needed care. A notice counted as exceptional traffic, which would have switched off paced turns for good. And a former address can belong to
another member, so that a TLS handshake fails each second: these links use the bulk thread, and log nothing.

## What remains

Take all members of an epoch, with disks and configurations from before its end, no packet from a later member, and a client that has never seen a later epoch.
Every input of those replicas and that client also occurs after a power loss of a cluster that never changed, which must serve. So no protocol can refuse this case
without state outside the cluster. It needs more than f disks of that epoch to be rolled back or lost.

After growth, that can be within the current f. [Two more rules](learners-epoch-revives.md) cover every such case in which one of the epoch's members is still a member and has an intact disk.
Otherwise the argument above holds: after growth from one replica to three, one old image of that machine is enough.
`EpochChangeTest.rolledBackFirstReplicaDoesNotServeAloneWithItsOldConfiguration` shows that, and is expected to fail. Two more ideas fail on paper:

- Asking the learners protects only the epoch that names them. The epoch before it would have to name replicas that nobody had planned yet.
- A counter outside the data directory is the `epoch` in `cluster.toml`, and an image of the machine has both. Only a witness on another machine would differ, and a single replica has none.

A machine that is restored with its memory has no start at which to wait. It serves until the first notice arrives.

## Readers

A reader ignored `Seatlog-Min-Epoch`; the independent check (a model) found that. It also followed any serving voter, so old images that kept their member IDs could feed it a retired state.
It now refuses a client that knows a later epoch than it has heard of, and follows no voter that reports an earlier one. `ReaderMembershipTest` shows both.
