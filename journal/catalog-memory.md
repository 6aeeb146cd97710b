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
