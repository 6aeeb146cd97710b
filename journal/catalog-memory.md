# Keeping the catalog within the heap

## Problem

`catalog_seats` bounded the seats and `maxCarts` each event's carts, but neither bounded the heap. A replica reserved 24 bytes per seat above
the default, and nothing refused a command before carts filled the rest. Since all replicas execute the same commands, all would fail together,
and again at each restart. Admission also reserved 17 bytes per result, while a read of a full cart returns 4.4 KB.

## The state

| Option | Verdict |
|---|---|
| Reserve the worst case of `catalog_seats` | Two carts per seat, each with its indexes and a limit count, are about 300 bytes per seat: 3 GB for the default, and 150 GB for a catalog that uses 11 GB. |
| The same off the heap, checked against the machine's memory | Needs no `-Xmx`, but still refuses to start on a machine that is several times large enough. |
| A tighter budget per event | One cart per seat is the least that lets an event sell out, and still takes about 120 bytes. |
| **Count the excess over the reserve as part of the deduplication table** | Chosen. |

No budget per event can be complete anyway. Released carts follow the command rate: 133,000 holds/s on one stadium retain 8 million carts.
Sold carts outlive their archived event for up to 48 hours, and alternating transfers and exchanges add a limit count each.

The table's limit is already the lowest of all replicas, and reaching it refuses commands, which changes no result. But it refuses all of them, and
a full catalog could then never be archived. So `CatalogGate` refuses only commands that add records, from 3/4 of the limit. It uses the memory in use, while
the table's limit counts all allocated memory, since freed cells are not returned.

The cost: `catalog_seats` does not guarantee a sell-out on a heap that is too small. The manual gives the bytes per cart.

## The results

| Option | Verdict |
|---|---|
| Reserve the maximum in the log's fixed share | Admits a hundredth of the commands, also on numbered seats. |
| Look up the cart's size at admission | A hold and a flood of reads can be in flight together. |
| Let a command declare its size, and fail if the cart is larger | A retry with a larger size has other bytes, and conflicts with its own request ID. |
| **Reserve each command's own maximum, from the unused part of the table's share** | Chosen. A hold's bound follows from its request; other cart commands take 4.4 KB. |

At 600,000 commands/s and 200 ms, that reserves about 300 MB in the cluster. In `CatalogGateTest`, 5,000 reads of a full cart returned 16 MB without the gate,
against a share of 4 MB.

## The RSS at 500 million seats

At the peak, a replica had 11.2 GB of `long[]`, which is the catalog, and 2.1 GB of `byte[]`, which is mostly the request table. The heap's margin of 3 s of allocation added 1.6 GB, and the JVM 0.6.
That is an RSS of 15.5 GiB against a target of 15.2. The 17.2 GiB of other replicas fit the margin's maximum, [which a catch-up no longer reaches](restart-at-the-peak.md#the-restore).

By arithmetic, the index of the carts takes 2.1 GB there, and is 40% full, since its segments double. "Grow the catalog's hash tables in smaller steps" doubles them in four steps, and sizes them ahead in a restore.
`CatalogBenchmark` ran alternately three times with 31,250 events, where the segments are equally full:

| | Doubling | Four steps |
|---|---|---|
| Bytes per seat after the load | 25.3, 25.5, 25.8 | 24.9, 24.8, 24.7 |
| Execution from 10 to 15 s, ns per command | 462, 451, 493 | 517, 528, 524 |
| Import, ns per cart | 584, 600, 616 | 729, 722, 755 |
| Restore, s | 2.6, 2.4, 2.5 | 2.2, 2.4, 2.3 |

**Rejected.** It would save 0.35 to 0.55 GB, and costs 12% of the executor, which limits the cluster.

**The collector** takes 0.3 cores there. A major cycle runs every 4 s, and marks for 0.65 s: about 2,000,000 objects, seven per event, at one cache miss each.
A wider margin would cost the RSS, and fewer objects need another layout of the events. Neither was tried.
