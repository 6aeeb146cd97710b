# Adopting 0.5.0 as a new team

A model that wrote none of the code followed the README, the manual and the changelog literally. All processes ran on 16 cores with a load average of about 100,
so no time here is a measurement. No systemd, container engine or browser took part: the replicas were processes on one machine, and used TLS in the upgrades.

## On a8909438

| Step | Result |
|---|---|
| `bin/seatlog demo` in a fresh clone | It built itself and passed. The busy machine made it refuse 7% of the commands, which it said. |
| `bin/package`, and the archive in another directory | The README's cluster and commands, the tutorial and the sample import worked. |
| `npm pack` and `pip install` from the archive, into new projects | Both installed. **The Node.js sample printed nothing** after the tutorial, whose cart ID and owner it reused. Both samples failed on the tutorial's cluster unless the token and the CA were removed, which only one said. Fixed. |
| The upgrade from dc55aab, after 45,000 commands | Sales, holds and the token stayed valid, and a retry got its first result. The old CLI worked against the new replicas. **The feed cursor had expired;** see below. |
| Then: events and carts, a named token, a reader, `member add --replace`, `backup-feed` and `advance-backup`, all with the old certificates | They worked. `advance-backup` refuses the old release's backup, so the steps now end with a new one. |
| The old release's backup, restored by that release and by 0.5.0 | Both served its sales and holds. |
| The same upgrade directly from 9333c9f and from d081118 | The same, after all five had started. The old `watch` lost its idle cursor, as the steps of 0.4.0 say. The changelog did not say that a direct upgrade is possible; now it does. |
| The public Java classes, the CLI's options and the documented metrics of dc55aab, against 0.5.0 | Only internal classes lost methods, besides those in the changelog's table. |
| 69 variants of the sample import, as spreadsheets and people save them | `import --check` gave the same counts for 35. It rejected 33 and named the cause, and one had no rows. |

**The expired cursor.** Step 2 stopped the clients, and so the consumer, and then took a backup. The old replicas saved snapshots after that, and a restarted feed begins at its snapshot, 3 s after the cursor.
This was [found once before](upgrade-expires-idle-cursor.md), but the steps of 0.5.0 had dropped the remedy. With the consumer running until the replicas stop, its last cursor resumed, and returned the next purchase.

## Dead and repeated code

A search for methods and constants without a use found one, which was deleted. `ClientOptions.eagerRetries` and `DependencyGraph.countIndexedKeys` serve only the load generator and tests.
Every branch for an earlier release reads stored data; none serves an old program.

The largest exact repetitions remain: `CatalogGate` and `FeedGate` each delegate five methods of `CommandLog`, and the import and the export each list the columns.

## The concurrent code

The catalog's lanes, `BatchScheduler`, the readers' lock-free reads and the checker's `FirstReports` were read in full, for races, writes outside a command's keys and lost exceptions.

- **A wrong answer.** If a lane failed on damaged memory, it kept its reserved slots. A reader then loaded a backup into the same catalog, freed those slots, and overwrote sold carts.
  A voter exits instead, so no sale was lost. `RestoreAfterFailedLaneTest` failed with it, and a restore now discards the lanes' state.
- Two arrays that lock-free reads use were replaced without a fence. That matters only on processors that reorder stores, and was fixed without a test.
- `FirstReports` hides no violation that I could construct on paper: it skips a report only if its bytes equal those of one that was verified in full, and its commands are the next ones in the model.

Every later change of product code was read as it was added. One changed an answer: the shortcut for repeated POSTs dropped two headers, so that a body of another format got 400 instead of 415.
`RepeatedPostTest` failed with it, and it is fixed. `CatalogLanesTest` passed 40 seeds on ce29d65a, with the fast path.
An exemption for unresolved retries refused those of HTTP clients, which cannot mark them; `LaggingQuorumTest` failed with that, and it is fixed too. Of the changed tests, only the replacement in `ShortStallTest` was less strict, so [the original](executor-stalls.md) is back.

## On 7a62c8a1, with the final product code

The demo in a fresh clone passed without a refusal. The archive ran outside the checkout. The corrected steps from dc55aab kept the sales, holds, request IDs, token and feed cursor,
and the later steps of the table gave the same results. The upgrades from 9333c9f and d081118 kept the sales, holds and request IDs. The tutorial and the clients' installation were not repeated.
