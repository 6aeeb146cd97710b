# Check values for seats and stored results

## Problem

One flipped bit in a hold's expiry, in the heap of one replica, let it confirm a purchase that the other four rejected. Another
owner then bought the same seat. The comparison of results reports that a quarter of a second later, but not if the replica
restarts first (6 of 6 runs). The table of stored results had the same gap in more places: a flip in an entry's ID, in an index
slot, in a bucket's number or in the hash seed hides the entry, and its retry executes again.

## Design

| State | Check | Verified |
|---|---|---|
| Seat | 32 bits over the seat number, the owner and the expiry | By each command on it, the seat map, and each save or transfer |
| Stored result | The top 16 bits of a polynomial in its fields | When a slot's hash matches, before the IDs are compared; when an index is rebuilt; by each save or transfer |
| Index slot | Odd parity, also when empty | By each probe that passes it, and by a rehash |
| Bucket number, segment depth | A second copy | At each use. A failed search verifies the floor and the ceiling, one of which any misleading key is |
| Hash seed, expiry limits, headers | 32 bits | Once per batch, or with their part |

- A write replaces one whole record, and copying a page copies its check values. A checksum per page would have to be
  verified in full before each write, or else make a damaged neighbour valid.
- The shared page of zeros is gone: one flip there changed a seat in every unwritten page. Free seats have check values too, so a zeroed page fails.
- The check values are in the snapshot. A part is verified after it was copied, and before the manifest or the message
  leaves. Verifying first would let a flip in between reach the disk, and the replica would then stop after every restart.
- The seat map reads while commands write, and can see half a record. On a mismatch it reads again under a sequence lock,
  which costs the writer two plain stores.

## Options for the size

| Option | Why not |
|---|---|
| 7 spare bits of a seat's expiry | Misses one in 128 damaged records. 20 bytes per seat cost 12 MB more at 3,000,000 seats. |
| 32 bits per stored result | By arithmetic, the recommended heap of 4 GiB would hold 390,000 commands/s, which is less than the reference load. |
| 16 bits of the 64-bit fingerprint | A client could again find two commands that collide; see [fingerprint-collision-hides-conflict.md](fingerprint-collision-hides-conflict.md). |
| 16 bits of the seats' hash | Misses one in 65,536 single flips. The polynomial misses none in a result of up to 288 bytes, unless it hits the length. |
| 16 bits of a CRC-32C | It read the written entry back, and cost 12 ns more per command. |

## Test

`BitFlipTest` injects one fault in each of 400 seeds per kind of state. With the comparisons removed, 194 seeds gave a wrong
answer for seats, 285 for stored results, 101 for index slots and 128 for bucket numbers; a damaged depth did not terminate. With them, none does.

## Cost

The table of `ApplierBenchmark 400000 80 RECENT` grew from 850 to 881 MB (3.6%), and the seats from 16 to 20 bytes.

`ApplierBenchmark 400000 25 RECENT` (30 s in the first two rows) on an idle AMD EPYC machine, median ns per command of each run:

| Variant | ns |
|---|---|
| 0.4.0 | 191, 197, 198 |
| The first version of the check values | 247, 282, 295 |
| The same with the marks of incremental checkpoints, on which the following rows build | 296, 297 |
| The polynomial instead of the CRC | 282, 287 |
| That, without verifying the seats | 267, 273 |
| That, without the sequence lock instead | 279, 274 |
| **That, with one prefetching load per seat instead of two** | 253, 241 |

So about 50 ns remain, or 0.02 cores at 400,000/s, of which the comparison itself takes 14. The guess was that a record in two cache lines needs
both prefetched. The second load cost 37 ns, more than all checks together.
