# Feed subscribers exhausted the heap of every replica

**Found by** an independent tester (a model).

**Symptom.** After 60,000 holds of 64 seats, 16 subscribers resumed from an earlier cursor. They failed over together, and all five
replicas with 768 MiB of heap exited with `OutOfMemoryError`. The cluster was idle, and retained 5 MB of feed.

**Cause.** Each subscriber ranked 16,384 commands per step, whatever their number of seats, in tables with an entry per seat that never
shrank. It also copied the commands above the watermark, at 4 to 6 bytes per seat, and counted 1. That was about 70 MiB per
subscriber, and more across a stall of the watermark. The heap budget had none of it.

**Fix.** The order of the feed and its cursors are unchanged.

| Memory of a subscriber | Now |
|---|---|
| Ranks of seats | `SeatRanks` is a cache of fixed size, and a step has at most one table of seats. If an evicted rank is above a timestamp in the step, the sequencer restores it from the pending commands. |
| Commands above the watermark | They stay in the `ExecutionLog`. The sequencer holds their sequence numbers and offsets, so a slow subscriber does not keep evicted entries alive. |
| The decoded instance, up to 6 MiB | One command is decoded at a time. |
| The outgoing batch | A group ends at 32,768 seats as well as at 4,096 commands. |

`SubscriberBudget` adds these up, and `ExecutionLog.getMaxRetainedBytes` includes the sum.

**Cost.**

- The subscribers' share is 112 MiB of a 4 GiB heap. By the budget's formula, the deduplication table's limit falls from 967 to 934 MiB there, and from 31 to 18 MiB on 512 MiB.
- A subscriber's thread decodes each command three times instead of once. When a stall of the watermark ends, it decodes the pending commands once more per step.
  In single runs of a reader alone on a busy machine, at 400,000 commands/s that execute up to 150 ms out of order, it took 0.33 cores instead of 0.18 with 2 seats
  per command, and 1.0 instead of 0.38 with 4. The order of the 3.2 million commands was the same. The measurements in `docs/feed.md` were not repeated.
- One subscriber may exceed the limit on references by half of the retention, outside the budget. It is refused only if a stall spans more: 1,200,000 at the default retention.
- The limit on references is checked between steps, so subscribers can exceed it by one step each, and by 1/16 of it each without being refused.

**Tests.** In `FeedReaderTest`, `readerOfWideCommandsStaysWithinItsShareOfTheHeap` failed with 44 MiB for one reader.
`sortsWideCommandsByTheirExactRank` compares the order and the cursors with a model, and passes before and after the fix.
On real processes, the tester's case now ends with all five replicas serving, and 60,000 commands at each subscriber.

**Two regressions,** found by another independent tester (a model). At first a subscriber was refused even alone, and again at each resume, until its cursor expired:
in three of nine runs with 8 MiB of retention and one command per instance. One subscriber at a time now passes (`boundsWhatAllReadersHoldWhileTheWatermarkStandsStill`).
Also, the `-Xmx` that a refused start suggested could be refused too (`HeapBudgetTest.suggestedHeapSufficesIfListenersTakeAQuarterOfIt`).

**Elsewhere.** The history's queues count bytes, and the live page keeps nothing per reader. A history subscriber that stops reading
during a state transfer keeps that state's pages alive outside its queue: up to 16 bytes per seat for each of four subscribers, once every page has been
rewritten. This comes from reading the code; it was not reproduced or changed.

Also from reading the code: a subscriber that stops reading while it holds more than the limit on references keeps them, so that others are refused at long stalls.
In 14 attempts, every subscriber completed. On the smallest heap, one subscriber's allowance exceeds what is kept free for the collector.
