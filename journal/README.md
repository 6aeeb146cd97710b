# Journal

One file per decision or bug: the problem, the options with their numbers, what failed, and why one was chosen.
An entry describes the code of its time; [docs/](../docs) describes today's.

## Decisions and measurements

- [One admission controller](admission-controller.md)
- [A short stall caused seconds of refusals](admission-after-a-stall.md)
- [Admission and short stalls of the executors](executor-stalls.md)
- [Admission under overload](admission.md)
- [Adopting 0.5.0 as a new team](adoption-check.md)
- [Giving up on a silent replica after 40 ms](announcement-deadline.md)
- [Time per command in the applier](applier-speed.md)
- [Backup and restore](backup-and-restore.md)
- [The baseline](baseline.md)
- [Isolated regions and random faults in the benchmark](bench-faults.md)
- [The benchmarks before 0.5.0](benchmarks-before-0.5.0.md)
- [Bounded memory beside a slow replica](bounded-memory.md)
- [Which events the live page lists](busiest-events.md)
- [Carts with many events in the front end and the checker](carts-on-the-wire.md)
- [The interfaces of the catalog](catalog-api.md)
- [The speed of the catalog's executor](catalog-executor.md)
- [Executing the catalog in lanes](catalog-lanes.md)
- [The catalog's fast path and its hand-offs](catalog-fast-path.md)
- [Keeping the catalog within the heap](catalog-memory.md)
- [The catalog's state machine](catalog-state.md)
- [Catching up](catch-up.md)
- [Check values for seats and stored results](check-values.md)
- [The time of CI](ci-time.md)
- [Closing each burst with a repair](closing-repairs.md)
- [Commands on many HTTP connections](commands-over-http.md)
- [What is left of the CPU time](remaining-cpu.md)
- [Client authentication](client-authentication.md)
- [Encoding commands in the client](client-encoding.md)
- [When the client retries](client-failover.md)
- [The client gave up on working replicas](client-gives-up-on-working-replicas.md)
- [What a client can make grow](client-limits.md)
- [Clients behind proxies](clients-behind-proxies.md)
- [Cluster time](cluster-time.md)
- [The opening second on a cold JVM](cold-start.md)
- [Start-up time of the client commands](command-startup.md)
- [Commands got no final status, or got it late](commands-without-final-status.md)
- [Learning commits: leases or unanimous votes](commit-learning.md)
- [The compiler's share of a sale's first minute](compiler-share.md)
- [Conflict detection for votes](conflict-detection.md)
- [A congested disk](congested-disk.md)
- [What retries cost the other commands](cost-of-retries.md)
- [Turns that skip the critical path](critical-path-turns.md)
- [Emulating the WAN on datagrams](datagram-emulation.md)
- [Layout of the deduplication table](deduplication-table.md)
- [Freeing a laggard's reserve without a snapshot](discarded-backlog.md)
- [Sending past a slow sync](early-messages.md)
- [Epochs](epochs.md)
- [Why the peak fails on some machines](executor-on-virtual-machines.md)
- [Taking work off the executor's thread](executor-pipeline.md)
- [Carts in columns by default, a cheaper writer, and the index's collisions](feed-columns-and-index.md)
- [The feed's CPU time, and carts at catch-up speed](feed-cpu-and-cart-columns.md)
- [A feed cursor that works on any replica](feed-cursor.md)
- [History that a snapshot skips](feed-history-in-snapshots.md)
- [The change feed on disk](feed-on-disk.md)
- [Packed carts in the feed, and a replica's disk traffic](feed-packing.md)
- [Applying the feed to a backup](feed-replay.md)
- [The cluster version of a new cluster](first-cluster-version.md)
- [Threads and encoding in the front end](front-end-threading.md)
- [Five replicas of 500 million seats](full-size-runs.md)
- [Hedging and credits in the client](hedging.md)
- [Checking a whole run online](history-checker.md)
- [What a TTL counts from](hold-promise.md)
- [The CPU time of an idle replica](idle-cpu.md)
- [How an import resumes and yields](import-pacing.md)
- [Bounding incomplete requests](incomplete-input.md)
- [Checkpoints of a large state](incremental-checkpoints.md)
- [The independent check of 0.5.0](independent-check.md)
- [A graph over instances, with early execution](instance-graph.md)
- [Retries that join another attempt](joining.md)
- [JVM options for replicas and client commands](jvm-options.md)
- [Latency in virtual time](latency-simulation.md)
- [Newcomers that copy first](learners.md)
- [The log grows while nothing is decided](log-grows-without-decisions.md)
- [Lookahead and its policy](lookahead.md)
- [One account for the memory that clients can fill](memory-account.md)
- [Monitoring shows stale state as current](monitoring-shows-stale-state.md)
- [Named tokens, and reloading credentials](named-tokens.md)
- [No shards](no-shards.md)
- [Deciding a silent replica's future](nop-ballot.md)
- [Old disks](old-disks.md)
- [One client blocks others](one-client-blocks-others.md)
- [Where commands waited under overload](overload.md)
- [Paced turns](paced-turns.md)
- [Peer addresses and the peer port](peer-addresses.md)
- [Peer links through cuts, pauses and overload](peer-link-outages.md)
- [Peer transport on a lossy network](peer-transport.md)
- [One pipeline for the server and the simulator](pipeline.md)
- [Planted bugs in the core](planted-bugs.md)
- [Runs of the promise check](promise-check-runs.md)
- [The comparison with Raft](raft-comparison.md)
- [Read replicas](read-replicas.md)
- [The speed of a reader](reader-throughput.md)
- [The age of a reader's answers](reader-age.md)
- [The targets of the feed and the readers](feed-and-reader-targets.md)
- [How a reader knows that its state is the cluster's](reader-verification.md)
- [A restart under load, and the first failure](readiness.md)
- [Who recovers while voters are catching up](recoverer-choice.md)
- [Recovering 50,000 instances in 2 s](recovery-storm.md)
- [Relaying around cut links](relaying.md)
- [Writing each request ID once](request-ids-once.md)
- [Keeping `requestTimeout` under a backlog](request-timeout.md)
- [A restart at the peak](restart-at-the-peak.md)
- [Comparing results between replicas](result-comparison.md)
- [Old images of a retired epoch](retired-epochs.md)
- [Runs of the scenarios](scenario-runs.md)
- [Reading the seat map without the executor](seat-map.md)
- [Page size of the seat inventory](seat-pages.md)
- [Figures from separate machines](separate-machine-figures.md)
- [The whole system on separate machines](separate-machines.md)
- [Simulator: what makes random schedules find bugs](simulator-design.md)
- [Bugs that the simulator found in the core](simulator-findings.md)
- [Bounding the memory of slow clients](slow-clients.md)
- [Executors that are slow, or stall for long](slow-executors.md)
- [How snapshots are laid out and paced](snapshot-layout.md)
- [The highest rate](throughput.md)
- [A late replica stamps ahead](timestamp-lead.md)
- [A transfer that fetched every part twice](transfer-retransmissions.md)
- [Longer turns where the quorum is near](turns-with-slack.md)
- [Three leads on memory](unbounded-queues-and-failure-handler.md)
- [Unsynced directory entries and file sizes](unsynced-directory-entries.md)
- [Leads on lost data and wrong answers](untried-leads.md)
- [How the log writes, rolls over and truncates](wal-sync-latency.md)
- [Telling a torn tail from damage](wal-torn-tail-detection.md)
- [Where the time goes](where-the-time-goes.md)
- [The whole target at once](whole-target.md)
- [Executing carts on many events](wide-carts.md)

## Bugs and their fixes

- [Abandoned TLS handshakes kept an overload alive](abandoned-handshakes-sustain-overload.md)
- [A replica's host or peer port could not change](address-cannot-change.md)
- [Admitted load ends replicas with OutOfMemoryError](admitted-load-exhausts-heap.md)
- [After `advance-backup`, the retry of a failed refund frees a sold seat](advanced-backup-executes-failed-request.md)
- [An advanced backup lost a raised capacity](advanced-backup-loses-raised-capacity.md)
- [`advance-backup --time` omits an earlier purchase](advanced-backup-omits-earlier-change.md)
- [`advance-backup` read the feed of a disputed replica](advanced-backup-reads-disputed-feed.md)
- [A backward step of the monotonic clock stopped a replica](backward-monotonic-step-stops-replica.md)
- [Admission judged a batch by its first request ID](batch-judged-by-first-request.md)
- [`bench --config` refused a directory](bench-refuses-config-directory.md)
- [A replica hung on its log, and stayed ready](blocked-standard-error.md)
- [A brief suspicion refused a change of members or capacity](brief-suspicion-refuses-a-change.md)
- [A burst is partly refused while all disks are slow (open)](burst-on-slow-disks-is-refused.md)
- [A feed consumer that worked between polls never left a slow replica](busy-consumer-stays-on-slow-replica.md)
- [nginx served cached maps to a revoked token](cached-map-outlasts-revocation.md)
- [`peer_carrier` could not change on loopback](carrier-cannot-change-on-loopback.md)
- [After an archiving, a cart as read was unusable](cart-as-read-lacks-archived-events.md)
- [A cart could not drop a cancelled event, and an exchange could replace a refund](cart-cannot-drop-cancelled-event.md)
- [The widths of the catalog's slots](catalog-slot-limits.md)
- [Three ways in which catching up failed](catch-up-that-never-ended.md)
- [A successful purchase exited with 1 on a nearly full disk](class-archive-changes-exit-code.md)
- [A burst of calls ended as unknown on a healthy cluster](client-burst-ends-unknown.md)
- [The Java client stayed on a slow link to one replica](client-stays-on-slow-link.md)
- [With a long `requestTimeout`, the client waited for TCP's backoff](client-waits-for-tcp-backoff.md)
- [Clients missed changes of the members](clients-miss-member-changes.md)
- [Log lines overwrote the Java heap](closed-standard-streams.md)
- [The cluster time checker dropped its bounds](cluster-time-checker-dropped-bounds.md)
- [Commands succeeded against another cluster](commands-reach-another-cluster.md)
- [`configure` accepted hosts that no client can use](configure-accepts-unusable-hosts.md)
- [A backlog of multi-seat commands exhausts the heap at every start](conflict-index-exhausts-heap.md)
- [A conflicting request ID waited for its own instance](conflict-waits-for-its-instance.md)
- [The pid files of a copied cluster directory named the original's processes](copied-pid-file.md)
- [Copies of the feed kept a wrong change from before its dispute](copies-keep-unconfirmed-changes.md)
- [Correct clocks, and nothing executes](correct-clocks-and-nothing-executes.md)
- [A damaged page of the feed failed a request although peers had it](damaged-page-fails-request.md)
- [Two degraded replicas made the healthy ones refuse commands](degraded-minority-causes-refusals.md)
- [Heartbeats from the start of a freeze release a retry](delayed-heartbeats-shorten-holds.md)
- [A correct replica stayed disputed after a long absence](dispute-outlives-its-end.md)
- [Wrong results stay in the feed after a dispute](disputed-results-stay-in-feed.md)
- [A diverged replica blocked the recovery from a power loss](diverged-replica-blocks-power-loss-recovery.md)
- [The documented copy of the seats was wrong](documented-seat-copy-is-wrong.md)
- [A state with a double sale could be neither exported nor restarted](double-sale-is-unreadable.md)
- [An embedded replica with a durable listener never rejoins](durable-listener-never-rejoins.md)
- [A laggard behind an emulated TCP link exited with 1](emulated-tcp-exhausts-direct-memory.md)
- [A crash during an epoch change discarded the state](epoch-change-discards-state.md)
- [A replica entered an epoch only after executing the previous one](epoch-waits-for-executor.md)
- [After 48 hours, an exchanged cart was sold again](exchanged-cart-is-sold-again.md)
- [Commands exited with 0 although their output was lost](exit-code-without-output.md)
- [Expiry notices came early, or never](expiry-notices-early-or-missing.md)
- [The export for `import` cannot be imported](export-cannot-be-imported.md)
- [The export marked the wrong cart as transferred](export-marks-wrong-cart-as-transferred.md)
- [`export-snapshot` cannot read a read-only directory](export-needs-write-access.md)
- [`export-snapshot` overstated what a lost disk holds](export-overstates-lost-disk.md)
- [A replica that had a fast clock under 0.3.0 stays CATCHING_UP](fast-clock-before-upgrade-blocks-replica.md)
- [Late outcomes beside a faulty minority](faulty-minority.md)
- [Faulty recoverers preempt the ballots of a bare quorum](faulty-recoverers-preempt-ballots.md)
- [A replica logged gRPC's "Panic!" when it adopted the cluster version](feed-connects-after-close.md)
- [Feed consumers lost commands that replicas still had](feed-consumers-lose-retained-commands.md)
- [Copies of the feed are counted without evidence](feed-copies-without-evidence.md)
- [A feed disk that was mounted again was never written](feed-disk-is-mounted-again.md)
- [`watch` gave up while three replicas served](feed-gives-up-on-serving-cluster.md)
- [Feeds disagree on where the history starts](feed-history-start.md)
- [The documented feed loop fell behind and lost its cursor](feed-loop-falls-behind.md)
- [A page of the feed exhausted the heap](feed-page-exhausts-heap.md)
- [Feed subscribers exhausted the heap of every replica](feed-subscribers-exhaust-heap.md)
- [An answer was final although another attempt or epoch contradicted it](final-answer-beside-open-attempt.md)
- [`export-snapshot` omits the difference that stopped a replica](final-snapshot-omits-difference.md)
- [Another command under a used request ID gets `OK`](fingerprint-collision-hides-conflict.md)
- [A forked Python client, and owners from 2^53](forked-client-and-large-owners.md)
- [A frozen replica sets cluster time back for good](frozen-replica-sets-cluster-time-back.md)
- [In a full catalog, a hold that was lost in a crash stays unknown](full-catalog-leaves-lost-hold-unknown.md)
- [A full laggard neither pulls nor fetches a snapshot](full-laggard-neither-pulls-nor-fetches.md)
- [A full deduplication table refused backups](full-table-refuses-backup.md)
- [General admission returned to an ended presale](general-admission-returns-to-ended-presale.md)
- [Oversized and malformed gRPC messages had the wrong status](grpc-error-statuses.md)
- [An HTTP half-close loses responses](half-close-loses-responses.md)
- [Health checks without a token stopped a replica](health-check-exhausts-heap.md)
- [Health watches without a token stopped a loaded replica](health-watches-exhaust-heap.md)
- [Hedges saturate a slow client uplink](hedge-storm.md)
- [The hedge window took delay and jitter for transfer time](hedge-window-jitter.md)
- [One retransmission paused a hedge window for up to 5 s](hedge-window-retransmission.md)
- [The Java client guessed whose link was slow](hedge-window.md)
- [Hedges starve large responses in Node.js and Python](hedges-starve-large-responses.md)
- [Hedges made a seat map fail on a slow downlink](hedges-starve-seat-map.md)
- [Node.js and Python clients stalled or crashed](http-clients-stall-or-crash.md)
- [HTTP requests with unusual but valid forms](http-conformance.md)
- [A huge TTL threw instead of failing the future](huge-ttl-throws.md)
- [`import` misreads a file, and exits with 0](import-misreads-files.md)
- [`import` opens events that should stay closed, and leaves others closed](import-opens-events.md)
- [`import` rejects ordinary files](import-rejects-ordinary-files.md)
- [`init` on an emptied directory sold a seat twice](init-forgets-votes.md)
- [An interrupted `backup` left its `.partial` file](interrupted-backup-leaves-file.md)
- [An interrupted restore served the state of another cluster](interrupted-restore-serves-another-backup.md)
- [A Java read takes some replicas' lack of history for the cluster's](java-read-gives-up-on-one-replica.md)
- [Jitter starts relaying on a healthy link](jitter-starts-relaying.md)
- [Killing one replica during the warm-up stopped all of `cluster`](kill-during-warm-up-stops-cluster.md)
- [A laggard could hold four copies of its state](laggard-holds-four-states.md)
- [A quorum with a lagging executor throttles retries](lagging-quorum-throttles-retries.md)
- [A voter's backlog caused refusals](lagging-voter-causes-refusals.md)
- [A large rank travels as one message](large-rank-exceeds-timeout.md)
- [Late answers just after a start](late-answers-after-a-start.md)
- [Two laggards doubled each other's backlog](laggards-exchange-backlogs.md)
- [Late answers when the load exceeds the CPU](late-answers-in-overload.md)
- [Two late commands that the cluster cannot recognize](late-commands-without-identity.md)
- [Late heartbeats block a restarted replica](late-heartbeats-block-restart.md)
- [Late progress after a restart with wrong clocks](late-progress-after-restart-with-wrong-clocks.md)
- [Late refusals in the scenario `overload`](late-refusals-in-overload.md)
- [The learners' epoch served again after growth](learners-epoch-revives.md)
- [The time between an addition and its promotion](learners-mistaken-for-voters.md)
- [Node.js and Python understated the age of a cached read](libraries-ignore-cache-age.md)
- [Link reports expire on a chain](link-reports-expire-on-chains.md)
- [An embedded replica with an execution listener could not join](listener-cannot-join.md)
- [The live page misled](live-page-misleads.md)
- [The log fills the space that the feed leaves](log-fills-the-feeds-reserve.md)
- [The replay of the log exhausts the heap](log-replay-exhausts-heap.md)
- [A sale that is in the log cannot be got out](logged-sale-cannot-be-exported.md)
- [A long poll failed beside one paused replica](long-poll-fails-beside-paused-replica.md)
- [The 5 s promise on long routes](long-routes.md)
- [A long snapshot transfer restarts at every stall](long-transfer-restarts.md)
- [Routes stayed on lossy and slow links](lossy-forwarders.md)
- [A longer route with loss throttled the peer links](lossy-reroute-throttles-links.md)
- [A replica's feed without its last segment looked complete](lost-last-segment-is-taken-for-the-end.md)
- [A restart with a smaller heap ran out of memory](lowered-heap.md)
- [A starting replica reported an old seat map as fresh](map-staleness-before-cluster-time.md)
- [Memory outside the heap budget](memory-outside-the-budget.md)
- [A merged backup omitted acknowledged sales](merged-backup-omits-sales.md)
- [The minority check accepted an answer before the commit](minority-check-accepted-early-answers.md)
- [A minority of clocks sets cluster time](minority-of-clocks-sets-cluster-time.md)
- [A voter that missed an epoch counted as rebooted](missed-epoch-counts-as-reboot.md)
- [The client and the log gave an application two Netty versions](mixed-netty-versions.md)
- [A jump of a monotonic clock expires holds early](monotonic-jump-expires-holds-early.md)
- [Native helpers, and threads that died silently](native-helpers-and-thread-failures.md)
- [Waits that remain, and why](necessary-waits.md)
- [A new archive of the feed has a permanent gap](new-archive-has-a-permanent-gap.md)
- [A newcomer with a small heap stopped the sales](newcomer-with-small-heap.md)
- [The Node.js example failed with TLS to an IP address](node-example-tls-to-ip-address.md)
- [`backup --data-dir` invents sales](offline-backup-invents-sales.md)
- [An offline backup lacked commands before its printed time](offline-backup-overstates-its-time.md)
- [The offline backup refused intact directories](offline-backup-reports-false-fork.md)
- [The offline backup missed a fork within 250 ms](offline-merge-misses-short-fork.md)
- [The offline tools cannot read a state that the replica held](offline-tools-lack-heap.md)
- [A dead machine that booted again displaced its replacement](old-machine-displaces-replacement.md)
- [One-way links carry nothing after a restart](one-way-links-after-restart.md)
- [An outage or a burst stops the cluster on links of finite bandwidth](outage-stops-cluster-on-slow-links.md)
- [An owner query wakes a thread for each segment](owner-query-wakes-a-thread-per-segment.md)
- [A paused replica extended its limit for slow syncs that had ended](paused-replica-extends-limit.md)
- [A jump of one peer's clocks lengthens holds](peer-clock-jump-lengthens-holds.md)
- [The client of 0.3.0 reported "invalid" for a purchase that executed](previous-client-reports-invalid-for-executed-purchase.md)
- [The promise check hung in its feed decoder](promise-check-hangs-in-feed-decoder.md)
- [The promise check's model of a hold's expiry](promise-check-hold-expiry.md)
- [The proxies keep connections to a failed replica](proxies-keep-connections-to-failed-replica.md)
- [HAProxy never used a distant replica, and nginx's cache skipped the origin check](proxies-miss-distant-replica-and-origin.md)
- [A Python client that is forked during a TLS handshake hangs in the child](python-fork-during-handshake.md)
- [Ownership queries made readers stale, and a hung disk silenced the feed](queries-starve-replication.md)
- [A rank was presented as a time](rank-presented-as-time.md)
- [A power loss emptied a reader's file of members](reader-loses-members-in-power-loss.md)
- [A reader's token restricts a forwarded exchange](reader-token-restricts-exchange.md)
- [A reader without a feed hid an expired cursor](reader-without-feed-hides-expiry.md)
- [Reads filled the deduplication table](reads-fill-the-table.md)
- [A rejected start overwrote the pid file](rejected-start-overwrites-pid.md)
- [Rejoins ended healthy embedded replicas](rejoin-exhausts-embedded-heap.md)
- [A rejoin waits for a peer's extended limit](rejoin-waits-for-extended-limit.md)
- [A rejoining replica served a seat map while it stopped](rejoining-replica-serves-map-while-stopping.md)
- [A retry with reordered seats](reordered-retry.md)
- [Repeated member commands misreported the epoch](repeated-member-commands.md)
- [A feed disk that was replaced under a running replica counted as a whole copy](replaced-feed-disk-counts-as-complete.md)
- [The replay of a long log could move the stored time ahead](replay-moves-stored-time-ahead.md)
- [A replay failed on a reordered change at the edge of the retry window](replay-of-reordered-change-at-retry-edge.md)
- [A restarting majority misses the running replicas](restart-misses-running-replicas.md)
- [A restart seemed slower, but waited for cores](restart-time-is-unchanged.md)
- [`advance-backup` takes damage for the end of the feed](restore-takes-damage-for-the-end.md)
- [A copy restored over a directory sold a seat twice](restored-copy-sells-seat-twice.md)
- [The feed's users took a result for the whole change](result-taken-for-whole-change.md)
- [A resumed replica steps back to its own earlier time](resumed-replica-steps-back.md)
- [Retries overran saturated links](retries-overrun-saturated-links.md)
- [One retry delayed its whole submission](retry-delays-its-batch.md)
- [A retry's waits leave nothing of the 5 s bound](retry-waits-exceed-bound.md)
- [A revoked token on an open request, and callers that disabled the proxies](revoked-token-and-proxies.md)
- [What `--trust-clients`, logs before 0.4.0 and `--allow-stale` cannot know](rewind-and-old-logs-need-an-operator.md)
- [A refund executes twice after `rewind-backup`](rewind-executes-request-twice.md)
- [`rewind-backup` opens a scheduled event](rewind-opens-scheduled-event.md)
- [After `rewind-backup`, the deduplication table stayed full for the whole lead](rewound-table-never-shrinks.md)
- [An RSS above 3 GiB in `non-reading-client` and `long-outage`](rss-above-the-limit.md)
- [Runbooks that failed as written](runbooks-failed-as-written.md)
- [A running time stays before the stored time](running-time-stays-before-stored-time.md)
- [Answers take over 5 s on saturated cores](saturated-cores-delay-answers.md)
- [Three scenarios did not check the 5 s promise](scenarios-without-answer-bounds.md)
- [A separate feed disk lost the marker of a dispute](separate-feed-disk-loses-dispute-marker.md)
- [A laggard got another laggard's stale snapshot](shared-snapshot-is-stale.md)
- [A refused unary call skipped the token check](shed-call-skips-token-check.md)
- [The Java client refused its backlog after a short outage](short-outage-refuses-backlog.md)
- [A token without the scope `read` could read section maps](shortcut-skips-scope-of-section-map.md)
- [SIGTERM during a start gave exit code 143](sigterm-during-start.md)
- [Simultaneous snapshots expired a current feed cursor](simultaneous-snapshots-expire-cursor.md)
- [A slow clock sets a running time back to the stored time](slow-clock-sets-running-time-back.md)
- [One slow clock shortens holds](slow-clock-shortens-holds.md)
- [A slow disk delayed hot seats while another replica was down](slow-disk-beside-a-down-replica.md)
- [Slow disks stop a nearly idle cluster](slow-disks-stop-idle-cluster.md)
- [SlowLaggardTest failed on an idle machine](slow-laggard-test-had-no-transfer.md)
- [In an overload, the Java client left commands on a slow link](slow-link-in-overload.md)
- [Very slow peer links stay congested after an overload (open)](slow-links-stay-congested.md)
- [Two slow disks delay the three healthy replicas](slow-minority-delays-recovery.md)
- [A slow peer moves a returning replica's timestamps ahead](slow-peer-moves-timestamps-ahead.md)
- [A burst of small holds exhausted every heap](small-holds-index-expired-carts.md)
- [A snapshot repaired a wrong replica's state, but not its feed](snapshot-keeps-wrong-feed.md)
- [A snapshot overwrote a replica with wrong results](snapshot-overwrites-wrong-replica.md)
- [A stale backoff delays the unanimous ballot](stale-backoff-delays-unanimous-ballot.md)
- [After a restart, `backup --allow-stale` lacks the last commands](stale-backup-lacks-last-commands.md)
- [After a restart, `backup --allow-stale` omits up to 10 s of sales](stale-backup-stops-at-crash-of-peer.md)
- [A stale manifest overwrote the current one](stale-manifest-overwrites-current-copy.md)
- [A stale marker survived the upgrade, and a seat was sold twice](stale-marker-survives-upgrade.md)
- [A stale position marker validated an old copy](stale-marker-validates-old-copy.md)
- [Stale reads understated their age](stale-read-understates-age.md)
- [The TCP carrier stayed down after a repair](stalled-tcp-connections.md)
- [After a power loss, all replicas waited for one long log](start-waits-for-long-log.md)
- [A replica that starts with a slow clock stays behind](start-with-slow-clock-stays-behind.md)
- [Starting replicas execute by their wall clocks](starting-replicas-execute-by-wall-clocks.md)
- [`status` and the log named a wrong cause or state](status-names-wrong-cause.md)
- [`status` named the wrong member of a cut link](status-names-wrong-member.md)
- [Storage faults that caused a crash loop instead of a rejoin](storage-crash-loops.md)
- [Storage errors repeated the path instead of the reason](storage-errors-lack-reason.md)
- [A full laggard took another laggard's backlog in a recovery](store-exceeds-simulated-bound.md)
- [The check of the instance store limit kept every exemption](store-limit-check-kept-exemptions.md)
- [The recovery storm often had fewer than 50,000 commands](storm-size-varies.md)
- [Three mismatches between interfaces](three-mismatches-between-interfaces.md)
- [Tools ignore `SEATLOG_TOKEN`, or need more than their scope](tools-need-more-than-their-scope.md)
- [Bursts of unary calls closed the connection, or delayed other callers](unary-burst-closes-connection.md)
- [One cheap request stalled every replica](unbounded-work.md)
- [HTTP retries could not use a full laggard's reserve](unmarked-retries-miss-the-reserve.md)
- [One failed read or write disables a feed](unreadable-feed-files.md)
- [Memory limits refused retries that may have executed](unresolved-retries-are-refused.md)
- [The feed evicts changes that no disk has](unwritten-changes-are-evicted.md)
- [The upgrade steps expire the cursor of an idle `watch`](upgrade-expires-idle-cursor.md)
- [The upgrade moves cluster time ahead](upgrade-moves-cluster-time-ahead.md)
- [Used timestamps are far ahead of cluster time](used-timestamps-ahead-of-cluster-time.md)
- [`--version 2` skips a command, with exit code 0](version-option-skips-the-command.md)
- [The warm-up exhausted a small heap](warm-up-exhausts-heap.md)
- [The warm-up filled the disk and deleted a user's directory](warm-up-fills-disk.md)
- [`watch` could not fail over within a short timeout](watch-cannot-fail-over-in-short-timeout.md)
- [`watch` exited after a pause of its process](watch-exits-after-own-pause.md)
- [Wrong credentials gave the exit code of an outage](wrong-credentials-exit-with-4.md)
- [A wrong replica outvotes the correct ones](wrong-replica-outvotes-correct-ones.md)
- [A wrong `seat_count` gave an unreadable error, and blocked the corrected start](wrong-seat-count.md)
- [A false violation of the real-time order](false-order-violation.md)
