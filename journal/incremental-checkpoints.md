# Checkpoints of a large state

**Problem.** One write dirtied a page of 8 KiB, so with 100,000,000 seats each snapshot copied and rewrote nearly all of them.
The heap reserved three copies of the state. A transfer was whole, on the heap, and restarted from zero.

## Options

| Option | Verdict |
|---|---|
| Copy-on-write pages, as before | 131 to 201 disk bytes per command; see below |
| A whole image, only once the log has grown by a share of the state | The bytes can be made as few as with deltas, but a restart then executes that log again. See the next table |
| Canonical chunks per event, fetched by hash until few differ | Rejected by arithmetic. A pass over 3 GB at 400 Mbit/s takes a minute, in which 6,000,000 scattered commands change every chunk of over a few carts. It never converges |
| A redo record appended at each write | No scan, but a hot seat is written once per command |
| Deltas that the storage merges by key | Needs sorted keys and a merge in the storage, and reads the disk for it |
| **Deltas of marked records, and images renewed in rotation** | Chosen. The storage stays opaque, and nothing is merged |

The capture works like the migration of a virtual machine: it writes marked records between batches until none is left. That needs neither
copy-on-write nor a second thread in the state machine.

Records are whole values under logical keys, so images and deltas of different replicas combine (`RecordLog`). That, and not equal hashes, is
what lets a transfer change its source, or continue a replica's own checkpoint. A record is reused only as far as the source's result
sums confirm it; otherwise a transfer would give a wrong state the sums of a correct one.

Chunk names are SHA-256 because clients choose parts of the content. Reads verify only a CRC32C.

## Deltas against rare images

`SeatInventory` alone, with 100,000,000 seats of which 45% were sold in pairs, and 20,000,000 uniform holds and releases. An image had 157 MB
and took 2.1 s of CPU. The deltas had 29 MB and took 1.4 s. Restoring both took 3.0 s. The table is computed from those figures; rare images did not run in a cluster.

| | Bytes per command | Commands that a restart executes again, at most |
|---|---|---|
| Deltas, with as many bytes of images | 3 | 6,000,000 |
| An image every 6,000,000 commands | 26 | 6,000,000 |
| An image when it costs as little as the deltas | 3 | 52,000,000 |

Both columns of the images grow with the inventory, and neither of the deltas does. For a small state an image is cheaper, so that is kept below 16 bytes per command.

## Measured

Five replicas and the load on one otherwise idle 32-core machine: `cluster --seats 100000000` with `-Xmx14g`, and `bench --workload uniform --rate 600000`
for 12 + 30 s, alternating, all checks clean. The new version also writes the feed, whose files are subtracted from the bytes but not from the CPU.

| | dc55aab | Deltas, first version |
|---|---|---|
| Disk bytes per command and replica | 201, 131, 152 | 61, 64, 65 |
| `snapshot-data`, GB | 3.6, 3.8, 3.7 | 0.7 |
| Refused | 7%, 0, 0 | 0 |
| p99, ms | 1,223, 327, 368 | **812, 859, 858** |
| Cores of all replicas | 16.2, 12.3, 12.6 | 18.0 |

**A wrong guess made the p99 worse.** A slice grew by 64 bytes per command since the last one, so that it would outpace the changes. I had
assumed 5 ns per byte. On shared cores, changed seats took 22 to 27 ns per byte and sparse images 20 to 54. That is 1.6 µs per command, the
executor's whole budget at this rate: a longer step made a longer slice. Slices are now bounded by time, to a quarter of a busy executor.
The comparison has not been repeated with that change.

Also wrong: I expected the transfer's timeouts to carry over. They relied on a large first part, and that is now a small manifest.

## Later

Restoring a catalog of 2,060,000 carts took 3.4 to 4.3 s on one thread, which is three minutes for 100,000,000. Blocks now have shards, which restore in parallel; see [the runs at full size](full-size-runs.md).
A laggard that reuses its own checkpoint still restores twice: at its start, and after the transfer. Request IDs are [written once](request-ids-once.md).
