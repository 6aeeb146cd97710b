# The targets of the feed and the readers

Each row names the commit that was measured, or the one that recorded the figure. [The feed's journal](feed-columns-and-index.md), [a reader's speed](reader-throughput.md) and [its age](reader-age.md) have the methods.

| Target | Figure | Commit | Result |
|---|---|---|---|
| A consumer that is away for 10 minutes at 400,000 commands/s, through faults, gets every change once and in order | All 141,571,335, from three feeds | "Record the feed's cost, history queries and ten-minute absence" | Met |
| It catches up at 2,000,000 changes/s | Carts: 4.8 to 5.5 million in the first pass. Seats: 2.7 million, with one thread | "Encode the pages of a consumer that catches up on three threads" | Met |
| A change takes 40 bytes | Seats 30, carts 37 | "Record the feed's cost, history queries and ten-minute absence" | Met |
| The feed costs 2 ms of p99 | -1.4, 0.9, 0.8 and 1.6 ms, on seats | "Experiment: switches for the feed and for its sync interval" | Met |
| The feed costs 10% of CPU | 9.2% of the replicas' time, or 10.2% more than without it | The same | At the limit |
| A seat's history takes under 100 ms among 100 million changes | At most 62 ms among 97 million of carts, and 96 ms among 142 million of seats | "Record the feed's cost, history queries and ten-minute absence" | Met; not for a seat with over 150 scattered changes |
| 50,000 single reads per second and core, beside 600,000 commands/s | 64,800 over HTTP, and 36,900 over HTTPS, on a recorded feed | "Record a reader's speed at the peak, and its limit" | Met over HTTP; missed with TLS |
| Growth of 0.9 times linear, from 1 to 10 readers | 1.00, at 400,000 commands/s | "Record ten readers on separate machines, and readers under faults" | Met |
| 2,000,000 reads/s | 744,000 single reads; 2,728,000 pipelined by 8 | The same | Missed for single reads |
| A p99 age under 1 s | 0.5 to 8.7 s on separate machines, before the two fixes. With them, 0.3 s on a recorded feed without delay | "Pause a reader's stale reads while its follower lacks CPU time" | Not shown |
| The commands' p99 rises by 2% | 1.6% between the means, but intervals of one kind differ by 8% | "Record the first run of the whole target" | Not shown |
| A killed, paused, wiped or cut-off reader harms nobody and recovers | `promise-check --faults all`: 99 faults of readers, and no violation | d9095845, in [the runs](promise-check-runs.md) | Met |
| No thread, sequencer or heap budget per subscriber | All streams share one sequencer and six threads | | Met |
