# A burst of small holds exhausted every heap

Found by a tester (a model) in the review of the [memory account](memory-account.md). 23,000 owners each let five carts expire, with one ticket in each of 64 limited events. Each then held one ticket.
The catalog grew from 170 to 1,382 MiB against a limit of 215. All replicas exited, and none started again.

**Cause.** An owner's sixth hold built the index of all that owner's stored carts: 64 KB, where the command had reserved 1 KB. The account precharges that index for each open hold, but an expiry ends the precharge, and the cart stays for minutes.

| Option | Verdict |
|---|---|
| Keep the precharge until the cart is dropped | 200 bytes for each expired hold, of which almost none gets an index: over 1 GB at 100,000 expiries/s |
| Reserve the largest index with each hold | 64 KB per command in flight |
| Cap the indexes, and scan beyond the cap | A reseller without an index costs quadratic time, and a restore needs an exception that brings the bug back |
| **Index an owner as soon as a cart of several groups takes it beyond four charges** | Chosen. That command has reserved its charges |

A later command now indexes at most eight earlier charges. A restore applies the same rule. No result changes.
On processes, the first holds are now refused at the limit. With 2,500 owners they fit, and the burst leaves the catalog at 200 MiB.

**Cost.** A hold with several limit groups scans its owner's carts once more, and one with five or more keeps its index until it is dropped.

**Test.** `CatalogSizeTest.smallHoldDoesNotIndexExpiredCartsOfManyEvents`. The random shapes had wide holds that stayed open, and expiring ones of owners with one cart.

**Replaced.** That index took 15% of the time of carts with many events. Such a cart now [keeps the index's memory reserved](wide-carts.md#changes) until it is dropped, and the test also has owners with one cart.
