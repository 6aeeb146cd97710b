# A page of the feed exhausted the heap

**Found by** a tester (a model), on 0.5.0.

**Symptom.** After a burst of purchases of 256 items, eight HTTP consumers crashed replicas with 1 GiB. Their pages had 36 MiB despite `limit=100`.

**Cause.** A cursor lies only between instances, and a batch is bounded by its payloads, not its results. Each page was built whole, in a doubling array, and then copied.

| Option | Verdict |
|---|---|
| Bound a batch by its largest results | Every purchase counts 4.4 KB, and the instances in existing feeds stay. |
| A cursor within an instance | 0.5.0 rejects it during an upgrade, and the position depends on the filter and on failed commands that only some replicas have. |
| A budget for whole pages | One page can have 150 MB, above the limit on unsent responses. |
| **Send a page in parts** | Chosen. Beyond 1 MiB, the next part is encoded when the socket has taken the last. |

Each consumer, also over gRPC, could still hold its own copy of the instance from the disk, up to 36 MB. `FeedReader` now holds such a block weakly, and finds its position again if the collector has taken it.

**Cost.** Such a page has no `content-length`, and an error in its middle closes the connection. The consumer still receives the whole instance. A reader or a peer still gets it as one message.

**Why the checkers missed it.** Their carts were small, and no test measured a page.

**Test.** `LargeInstanceTest`; its two HTTP tests fail without the parts.
