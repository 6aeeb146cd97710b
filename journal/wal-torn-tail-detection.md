# Telling a torn tail from damage

## Problem

A replica that drops a synced vote as a "torn tail" can break agreement. One that calls a torn tail "damage" needs a rejoin
after an ordinary power loss, and a power loss of all five would need five. With one checksum per record, both look the same
in the last group. In a recycled file the size says nothing either.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| A bad checksum is damage only if a valid record follows | Misses the last synced group, and misreports a later page that was persisted without an earlier one |
| A commit marker with a second fsync | Exact, but doubles a latency that a command pays three times |
| An unsynced marker after the fsync | Another write per group, and lost in exactly the power loss that matters |
| A checksum per sector, between two copies of a tag | Chosen: no extra I/O, 16 of 512 bytes |

A torn write leaves each sector old, new, or new up to some byte, so at least one tag is old unless the checksum holds. Two
current tags around a wrong checksum are therefore damage. Each sector also names its group, so a valid sector of a later group
proves that an incomplete earlier one had been synced. The manifest holds the exact end of every closed segment, and the size
and name of every live file, which exposes truncated and missing files.

What remains: whole sectors of the last group replaced after an unclean stop. Those bytes equal a torn write, so no format with
one fsync per group can tell. `close` records the end in the manifest, which covers clean stops.

## Evidence

`CorruptionTest` flips a bit in every byte of a disk that lost power directly after a sync. All 11,292 flips in checksummed log and
snapshot bytes are reported; the rest (tags, padding, one manifest copy) lose nothing.

To test the crash tests, nine syncs were removed one at a time. Eight removals failed a test. The survivor was the sync of a
manifest copy that is equal but unsynced after a process kill. A first dedicated test missed it too, because a 1-byte manifest is
almost never torn; with 490 bytes, `ManifestTest` catches it.
