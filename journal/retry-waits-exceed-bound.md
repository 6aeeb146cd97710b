# A retry's waits leave nothing of the 5 s bound

**Found by** runs of `bench --scenario recovery-storm-unbatched`, one of which took 5.7 s beside a build.

**Cause.** A retry could wait 2.5 s for admission, before its deadline of 2.5 s began.

**Fix.** It is refused after 1.5 s. **Cost:** clients repeat more retries under overload.

**Test.** `RepairTrafficTest.refusesRetryThatHasWaitedForOneAndAHalfSeconds`.

With that fix, two runs took 5.5 and 6.1 s, against 4.96 s for d081118, on 12 cores of a busy machine.

## The same mistake on long routes

**Found by** a developer (a model), from the code. The [deadline on long routes](long-routes.md) of 4.9 s also began at the end of the queue, so a
retry could wait 6.4 s and a new command 5.9 s. One peer with a round trip above 300 ms is enough for that deadline.

**Fix.** It is 4.7 s from the arrival, which leaves time for the check every 100 ms and for the client's link. One distant peer still counts, because the
timeouts of recovery grow with its round trip too. **Cost:** a command whose instance becomes Nop after 4.7 s is unknown instead of refused.

**Test.** `RepairTrafficTest.longRouteDeadlineIncludesTheWaitForAdmission`.

## Retries that wait for a storm

**Found by** a developer (a model), from each replica's state, logged every 100 ms.

| Cause | Fix |
|---|---|
| A retry joined only once it was proposed, so each recovered command cost a second instance and a token | Queued retries join too (`RetryWatcher`), and only the rest of a submission is proposed |
| The survivors proposed up to 20,000 retries before they began to recover | Retries wait while a peer's storm is open (`StormDetector`) |
| The delay of the recovery drove the rate limit to 96 commands/s, and it took over 1 s to return | The headroom stays at its maximum until 2.5 s after the storm |
| The warm-up ignored `max_batch_commands`, so it never compiled the code for single-command instances | It uses the real limit |

**Cost.** Up to 8 MiB for the index of queued retries. With a tiny batch limit, retries of any command wait for a storm.

**Tests.** `QueuedRetryTest` and `WarmupTest.warmsUpWithTheRealBatchLimit`.

`recovery-storm-unbatched` on 12 virtual cores of a machine whose other cores were saturated, every run in order. The storm's size depends on how many
instances the coordinator proposes in 0.7 s, so only rows of a similar size are comparable.

| Code | Recovered commands | Decided after the kill, s | Refused | Slowest answer, s |
|---|---|---|---|---|
| Only queued retries join | 25,214 | 3.2 | 0 | 6.7 |
| Before | 13,000 | 2.4 | 5,285 | 5.9 |
| Also the warm-up, and a wait while the peer is suspected; with a profiler | 16,000 and 25,693 | 1.9 and 2.0 | 0 | 4.2 and 5.6 |
| Also the headroom | 49,050 | 3.5 | 0 | 7.3 |
| All fixes | 27,747 and 48,389 | 3.0 and 2.8 | 0 | 5.7 and 5.3 |
| All fixes, `recovery-storm-acknowledged` | 59,060 | 4.4 | 0 | 7.3 |

**Tried and dropped:** a minimum size of the retry queue at any rate limit. In an overload it holds hedges that could have been refused.

**What remained.** On those cores the storm misses its limits, which are for 32 cores, and often its size. The survivors need up to 1.5 s after the kill
to handle the proposals, 1.5 to 2 s to recover them, and 1 s to execute them. The profile is flat. In one run a turn of over 300 ms got the
recoverer suspected. As in [an overload](late-answers-in-overload.md), admission accepts more than shared cores finish in 5 s.
A larger storm cannot be forced: the coordinator loses its quorum 600 ms after the cut.

**Test.** `RecoveryStormTest.answersWithinFiveSecondsWithInsufficientCpu`, which failed. It simulates the scenario at a tenth of its rate, and
charges all CPU time to the executor, so it does not cover a slow protocol thread. The slowest answer takes 7.6 s at 1,100 commands/s, and 2.5 s at 9,500.
A smaller headroom alone is a poor fix: it takes 7.7 s at 2,000 instead of 10,000, 5.3 s at 300, and 3.5 s at 150.

## A window on instances

No measured delay can bound this burst, since nothing executes before the crash. The headroom limits its rate but not its size, and the client's credits covered 2.5 s of it.
Whatever a client has sent to the crashed replica may have executed, and cannot be refused.

**Fix.** The cluster's unexecuted instances are limited to a third of a second of the headroom, which follows the cores: 87,000 on 32 cores and 33,000 on 12 (`InstanceWindow`).
The credits are at most the free part, so the excess stays with the client, which can refuse it. Both cases of `RecoveryStormTest` pass. Batches of normal size never reach the limit.

**Cost.** On fewer than 27 cores, the scenario's burst of 74,000 commands is partly delayed or refused. It was not run on 12 cores again.
