# Runs of the scenarios

Every run of `bench --scenario` in the last work on 0.5.0 and 0.6.0. Every history that was read was clean. The requirements are meant for 32 cores.

## 0.6.0: every scenario

AMD EPYC with 32 virtual cores, one run at a time, with unchanged requirements. Each commit had a fresh machine. Steal is the mean of a run, start-up included.
**43 of the 50 besides [`soak`](#soak) passed.** The five platform scenarios and `rebuild` missed limits of speed, and `long-outage` that of the RSS. Every history was clean.

| Scenario | Commit | Steal, % | Slowest answer, ms | Result |
|---|---|---|---|---|
| `platform-kill-one` | 031628b1 | 2.3 | 3,075 | **Failed:** 500 ms are allowed. 2,139,172 refusals (9%), and Virginia did not serve in the 15 s after its restart |
| `recovery-storm-acknowledged` | 031628b1 | 0.3 | 3,704 | Passed, with 2,234 commands executed without a retry. All was decided after 1,768 ms, of 1,800 |
| `reference` | 031628b1 | 0.1 | 324 | Passed, with a p99 of 213 ms and 2,526 MiB |
| `platform` | 031628b1 | 0.3 | 2,045 | **Failed:** 485,792 refusals (0.7%), and a p99 of 964 ms against 220; 1,689 in the worst second, against 250 |
| `platform-bundles-kill-one` | 031628b1 | 0.1 | 1,991 | **Failed:** 9,885,930 refusals (41%), and a p99 of 1,633 ms against 406. Virginia did not serve by the end |
| `rolling-upgrade` | f6a15be7 | 1.5 | 713 | Passed. Its second build is derived from the first, so it does not test an upgrade from 0.5.0 |
| `rebuild-baseline` | f6a15be7 | 0.1 | 1,911 | Passed |
| `rebuild` | f6a15be7 | 6.6 | 2,018 | **Failed:** 464,101 refusals, a p99 of 860 ms in the other regions against 723, and serving again after 32.5 s against 30 |
| `slow-disks`, `star` | f6a15be7 | 0.7, 0.2 | 3,745, 1,259 | Passed |
| `outage-200-mbit`, `medium-outage-200-mbit` | f6a15be7 | 0.1, 0.3 | 3,353, 5,419, also without a quorum | Passed |
| `recovery-storm`, `two-down`, `cut-link` | eda9f581 | 10.6, 2.1, 4.8 | 2,219, 573, 561 | Passed |
| `one-way-cuts`, `flapping`, `slow-disk` | eda9f581 | 6.6, 6.9, 3.7 | 703, 804, 477 | Passed |
| `link-chain`, `triangle-tail` | eda9f581 | 5.5, 2.7 | 951, 911 | Passed |
| `power-loss-one`, `rolling-restart` | eda9f581 | 1.3, 0 | 421, 680 | Passed |
| `outage-400-mbit`, `medium-outage-400-mbit` | eda9f581 | 4.1, 0.1 | 2,625, 5,325, also without a quorum | Passed |
| `long-outage-200-mbit`, `isolated-regions` | eda9f581 | 5.9, 0 | 9,508, 9,505, also without a quorum | Passed |
| `hot-1000`, `one-seat`, `chain` | d9213216 | 0.2, 1.0, 0.3 | 316, 326, 331 | Passed |
| `packet-loss`, `stutter` | d9213216 | 0.1, 0.2 | 322, 440 | Passed |
| `long-outage-400-mbit`, `kill-all` | d9213216 | 0.3, 1.6 | 9,506, 9,530, also without a quorum | Passed |
| `platform`, after other processes had touched 48 GiB | d9213216 | 0.3 | 533 | **Failed:** a p99 of 389 ms, and 499 in the worst second; no refusal |
| `platform-retries`, after that | d9213216 | 0.3 | 674 | **Failed:** a p99 of 391 ms for first attempts, against 231; no refusal |
| `platform-bundles`, after that | d9213216 | 0.3 | 2,125 | **Failed:** 16,732,468 refusals (46%), and a p99 of 1,760 ms against 406 |
| `overload` | 8f2710eb | 0.8 | 2,422 | Passed, with a refusal after 1,816 ms |
| `kill-one`, `pause`, `partition` | 8f2710eb | 0.3, 0.1, 0.1 | 416, 408, 861 | Passed |
| `kill-two`, `kill-during-recovery` | 8f2710eb | 0.2, 0.1 | 580, 693 | Passed. The killed replicas did not serve by the end, which neither requires |
| `wipe`, `change-members`, `clock-offset` | 8f2710eb | 0.9, 0.4, 1.1 | 422, 978, 327 | Passed |
| `recovery-storm-unbatched`, `slow-laggard` | 8f2710eb | 0.8, 0.3 | 2,876, 591 | Passed |
| `power-loss-all` | 8f2710eb | 1.8 | 9,507, also without a quorum | Passed |
| `many-connections`, `non-reading-client` | 8f2710eb | 0.4, 0 | 800, 330 | Passed, with 2,671 and 2,828 MiB |
| `long-outage` | 8f2710eb | 0 | 504 | **Failed:** an RSS of 3,093 MiB against 3,072. Its other requirements were met |

### Why the platform's load misses its limits

It offers 600,000 commands/s, for which these machines' [executors have little or no headroom](executor-on-virtual-machines.md#what-stands-in-the-way). Nothing was changed after these runs, and none had a profiler.

- **`platform`** had a p50 of 216 ms in its first run. Its slowest 1% spent 715 ms in the executor's queue and in execution, 110 in admission, and the usual 194 on the quorum.
  The refusals came in seconds 53 to 56, while the RSS grew from 4,640 to 5,085 MiB, beyond that of any earlier run on the machine. The second run tested whether [fresh memory](executor-on-virtual-machines.md#fresh-memory-and-steal) is the cause.
  It was slow in the same seconds, but only up to 469 ms. One pair of runs, on two machines and commits, supports that cause for the refusals without proving it. It does not explain the p99: the slowest 1% still spent 211 ms at the executor.
- **`platform-retries`** had the same phases, and its p99 is within 1% of that run's. Its limit presumes that `platform` meets 220 ms.
- **`platform-kill-one`** was the first run on its machine, with fresh memory, and was overloaded before the kill: answers took 2 s in second 13. With Virginia down, it recovered to under 600 ms.
  After the restart, the latency rose for 7 s, and refusals then lasted to the end. Its slowest 1% spent 774 ms in admission and 754 at the executor. Release 0.5.0 [also refuses there](executor-on-virtual-machines.md#against-release-050).
- **`platform-bundles`** and its variant with a kill refuse from the first seconds on: [one executor manages about half of that load](wide-carts.md#what-stands-in-the-way).
- **`rebuild`** refused only in seconds 85 to 89, just after the sixfold step, and its host stole 6.6%, against 0.1% in the baseline. All five replicas counted as serving again 29 to 33 s after the last fault, also those without a fault.
  That is the time of those refusals. An overload alone does this, as in the first run of `platform`, so the 32.5 s do not measure Virginia's restart. The run cannot separate the rebuild's cost from the steal.

The failure of `recovery-storm-acknowledged` below did not recur, and is not traced. It counts the commands that Sydney answers in the 370 ms between the heal and its death, so 4.3% of steal is a possible cause.

### The RSS of `long-outage`

Its peak of 3,093 MiB is 21 above the limit. It was that of the restarted Virginia, 20 to 35 s after its start: 2,181 MiB of heap like the others, but 884 MiB of other anonymous memory, where they had 410 to 440.
The largest RSS was 2,500 MiB before the restart, and 2,699 at the end. The run that passed below had 66 MiB to spare, so [the earlier fixes](rss-above-the-limit.md) left too little margin for the restart's native memory.
This run had no memory tracking, so the owner of that memory is not known. It is not fixed, and was not repeated.

### Soak

One whole run on 06e1d84a, on 32 virtual cores with 6.1% steal. Small builds and tests used up to four of them.

It met its requirements with a clean history: a slowest answer of 2,855 ms, no unknown outcome, and an RSS of 3,051 MiB of 3,072, which grew by 141 of 150 MiB.

**But it refused 69 of 720 million commands,** and no requirement limits that. 1.9 million were refused from 1,308 to 1,315 s, 7 s after a cut link had healed; that was not traced. From 1,580 s on, all were refused for most of the time, also without a fault.
The disk had 71 GB free. By then about 460 million changes of 30 bytes were in each of five feeds, which is 69 GB, and a full disk makes the cluster refuse commands. A tester (a model) saw under 2.1 GiB free in those minutes.
The replicas' logs were not kept, and there was no second run.

## 0.6.0: earlier runs

AMD EPYC with 32 virtual cores, one run at a time. At least three or four cores were always reported idle, also in the overloads. Steal is the mean of a run, start-up included.
"With" names the fixes for [the RSS](rss-above-the-limit.md) and for [admission](late-refusals-in-overload.md) that were added to the commit.

The results of ten runs on e65c568a were lost to an error in the script that collected them: the eight scenarios of 5aabc59d below, `change-members` and `kill-two`.

| Scenario | Commit | Steal, % | Slowest answer, ms | Result |
|---|---|---|---|---|
| `pause`, `kill-during-recovery`, `clock-offset` | 5aabc59d | 0.7, 0.2, 0.4 | 412, 703, 321 | Passed |
| `wipe`, `many-connections` | 5aabc59d | 0.5, 0.1 | 407, 547 | Passed |
| `overload` | 5aabc59d | 3.3 | 6,634 | **Failed,** also with a refusal after 4,181 ms |
| `non-reading-client`, `long-outage` | 5aabc59d | 0.1, 0.2 | 330, 562 | **Failed:** an RSS of 3,434 and 3,524 MiB |
| `overload` | Release 0.5.0 | 0.1 | 2,443 | Passed |
| `overload` | 7ed4e567 | 0.4 | 3,430 | **Failed:** a refusal after 2,515 ms |
| `non-reading-client`, with memory tracking | 7ed4e567 | 1.1 | 349 | **Failed:** 3,375 MiB |
| `long-outage` cut to 65 s of downtime, with memory tracking | 7ed4e567 | 0.1 | 452 | An RSS of 3,445 MiB |
| `change-members` | 7ed4e567 | 0.3 | 958 | Passed |
| `platform` for 40 s | 7ed4e567 | 0.8 | 418 | **Failed:** a p99 of 333 ms, against 220; no refusal |
| `non-reading-client`, and the shortened `long-outage`, with memory tracking | 4beaf759 with the first margin | 1.3, 0.1 | 358, 518 | **Failed:** 3,085 and 3,106 MiB |
| `platform` for 40 s | The same | 1.1 | 375 | **Failed:** a p99 of 281 ms; no refusal |
| `overload` | The same | 0.2 | 3,251 | Passed |
| `overload`, twice | Also with the first rule for admission | 4.6, 0.5 | 3,053, 3,741 | **Failed:** refusals after 2,516 and 2,680 ms |
| `overload`, four times | 5c72c7b1 with the second and third rule | 0.1 to 0.5 | 1,915 to 2,537 | Passed |
| `non-reading-client` | 5c72c7b1 with all but the last fix for the RSS | 0.5 | 343 | Passed, with 2,843 MiB |
| `long-outage` | The same | 0.1 | 644 | **Failed:** 3,207 MiB |
| `long-outage` | 87aa1314 with all fixes for the RSS, and the fourth rule | 4.5 | 528 | Passed, with 3,006 MiB |
| `kill-two`, `recovery-storm-unbatched` | The same | 0.4, 13.4 | 588, 3,075 | Passed |
| `overload` | The same | 13.6 | 4,672 | **Failed:** a refusal after 3,367 ms |
| `recovery-storm-acknowledged` | The same | 4.3 | 3,128 | **Failed:** 926 of the dying replica's commands executed without a retry, against 1,000. Not traced |
| `platform-kill-one` | The same | 5.1 | 2,313 | **Failed:** 5,242,302 refusals after the restart, and that replica did not serve by the end. The fourth rule may have prolonged them |
| `overload`, twice | fc156668 with all fixes | 28.6, 18.3 | 4,310, 3,607 | **Failed:** refusals after 4,011 and 2,795 ms |
| `overload`, `non-reading-client` | e829552b, which has all fixes | 0.7, 2.4 | 2,807, 336 | Passed, with a refusal after 1,721 ms, and with 2,809 MiB |
| `slow-laggard`, `kill-one`, `partition` | e829552b | 0.1, 3.4, 0.4 | 479, 421, 850 | Passed |
| `power-loss-all` | e829552b | 0.1 | 9,508, also without a quorum | Passed |

The other scenarios, `soak` among them, and the promise check have no run in this series. A scenario takes about 50 s more than its load, so all of them need about two and a half hours.

## An idle machine, with the replicas of commit b21d1577

An Intel Xeon with 32 virtual cores and no steal. These runs followed the failed ones below, to test whether the host had caused them; the other eight were not repeated.

| Scenario | p99, ms | Slowest answer, ms | Result |
|---|---|---|---|
| `reference` | 207 | 295 | Passed |
| `kill-one` | 331 | 402 | Passed |
| `overload` | 1,870 | 2,534 | Passed |

## A machine with a busy host, commit b21d1577

This is the last code of the replicas. **10 of these 11 runs failed.** The host stole 20 to 37% of the 32 virtual cores, and even `reference` saturated them.
That is the likely cause, since the only change from b6afd1d9 is a few lines of admission and three of them then passed on an idle machine.

| Scenario | Cores | Stolen | Slowest answer, ms | Result |
|---|---|---|---|---|
| `kill-two` | 16 | 27% | 1,554 | Passed |
| `overload` | 32 | 20% | 4,391 | **Failed:** the slowest refusal took 3,999 ms, against 2,500 |
| `reference` | 16 | 26% | 2,171 | **Failed:** 275,394 refusals, and a growing lag |
| `kill-one` | 16 | 26% | 1,816 | **Failed:** 800 ms are allowed |
| `pause` | 16 | 26% | 2,807 | **Failed:** 1,079,977 refusals, and served again after 13 s |
| `kill-during-recovery`, `clock-offset` | 16 | 25%, 27% | 2,828, 2,674 | **Failed:** 483,986 and 525,985 refusals |
| `wipe` | 16 | 20% | 1,241 | **Failed:** served again after 30,092 ms, against 30,000 |
| `non-reading-client` | 16 | 36% | 3,357 | **Failed:** 2,398,554 refusals, and an RSS of 3,342 MiB against 3,072 |
| `long-outage` | 16 | 36% | 2,429 | **Failed:** 112,740 refusals, an RSS of 3,076 MiB, and the replica did not serve by the end |
| `slow-laggard` | 16 | 37% | 3,176 | **Failed:** 10,695,925 refusals, and the replica did not serve by the end |

On 16 shared cores of another machine, with a smaller heap, `triangle-tail` and `slow-disks` passed, with 868 and 3,728 ms.

Not run on this commit or on b6afd1d9: `hot-1000`, `one-seat`, `chain`, `recovery-storm`, the six outages on slow links, `kill-all`, `power-loss-one`, `power-loss-all`, `isolated-regions`,
`stutter`, `change-members`, `rolling-upgrade` and `rolling-restart`. Each passed its last run below. This file has no run of `soak`, `rebuild`, `rebuild-baseline`, `platform` or `platform-kill-one` on these commits.

## An idle machine, commit b6afd1d9

It lacks the last fix of 0.5.0, which concerns admission in an overload. AMD EPYC with 32 virtual cores, which two or three runs shared where a row has fewer.

| Scenario | Cores | Slowest answer, ms | Result |
|---|---|---|---|
| `overload` | 32 | 3,440 | **Failed:** the slowest refusal took 2,670 ms, against 2,500. Its other requirements were met. Not traced, and not repeated |
| `kill-two`, `many-connections` | 32 | 580, 454 | Passed |
| `recovery-storm-unbatched`, `recovery-storm-acknowledged` | 32 | 2,878, 2,757 | Passed |
| `two-down`, `cut-link`, `packet-loss`, `partition` | 11 | 1,089, 1,398, 1,253, 1,357 | Passed |
| `flapping`, `slow-disk`, `link-chain` | 11 | 1,011, 1,949, 975 | Passed |
| `one-way-cuts`, `star` | 10 | 1,969, 1,300 | Passed |
| `clock-offset` | 10 | 3,732 | **Failed:** 165,124 refusals in the first 9 s, before any fault |
| `non-reading-client` | 11 | 3,020 | **Failed:** 413,713 refusals, from the ninth second |
| `kill-during-recovery` | 10 | 4,136 | **Failed:** 1,005,960 refusals, before the kills and after the restarts |

## An idle machine, commit d1d7c0f8

AMD EPYC with 32 virtual cores, of which the host stole up to a tenth.

| Scenario | Cores | Slowest answer, ms | Result |
|---|---|---|---|
| `overload`, `many-connections` | 32 | 3,118, 1,120 | Passed |
| `rolling-upgrade`, `change-members` | 16 | 1,305, 974 | Passed |
| `medium-outage-200-mbit` | 16 | 4,983, also without a quorum | Passed |
| `non-reading-client` | 16 | 975 | **Failed:** a peak RSS of 3,439 MiB, after 2,999 near the end of the load. To count the reset calls, the generator had read all results, which released the blocked commands. It now counts after the measurement |

## 12 cores of their own

| Scenario | Commit | Slowest answer, ms | Result |
|---|---|---|---|
| `kill-two`, twice | a8909438, and soon after | 2,524, 2,140 | **Failed:** 863,249 and 837,691 refusals; [traced](admission-after-a-stall.md) |
| `kill-two`, twice | 8115bc03 | 626, 749 | Passed |
| `many-connections` | a8909438 | 2,645 | **Failed:** 322,454 refusals on saturated cores, and an RSS of 4,299 MiB. A second run, with a flight recording, also had refusals |
| `many-connections` | 8115bc03 | 2,772 | **Failed:** 1,058,190 refusals on saturated cores. The RSS was [2,635 MiB](jvm-options.md#the-margin-on-many-connections) |
| `change-members` with 50,000 events at 100,000/s | 62d17750 | 1,285 | **Failed:** no refusal, but two learners took 84 s to be promoted, so the last two steps came after the load. A kill just after a promotion is thus not tested again |

## An idle machine, commit a8909438

AMD EPYC with 32 virtual cores. Two runs on 16 cores each shared it at a time. The results of `overload` and `medium-outage-200-mbit` were lost to an error in the script that collected them.

| Scenario | Cores | Slowest answer, ms | Result |
|---|---|---|---|
| `kill-two` | 32 | 579 | Passed |
| `kill-two` | 16 | 2,421 | **Failed:** 934,230 refusals. Release 0.4.0 (dc55aab) passed on the other 16 cores at the same time, with 952 ms |
| `recovery-storm-unbatched`, `recovery-storm-acknowledged` | 32 | 2,902, 2,954 | Passed |
| `many-connections` | 32 | 1,271 | **Failed:** an RSS of 4,732 MiB against 3,072 |
| `non-reading-client` | 16 | 590 | **Failed:** an RSS of 3,092 MiB, and no disconnected reader. The replica had reset their calls, which the generator did not count |
| `long-outage` | 16 | 715 | **Failed:** an RSS of 4,251 MiB after the restart; [fixed since](restart-at-the-peak.md#the-restore) |
| `slow-laggard` | 16 | 693 | **Failed:** served again after 30,669 ms, against 30,000; [passed later](discarded-backlog.md#a-store-that-fills-during-a-transfer) |
| `hot-1000` | 16 | 668 | Passed |
| `outage-400-mbit`, `outage-200-mbit`, `medium-outage-400-mbit` | 16 | 2,196, 2,799, 5,124, also without a quorum | Passed |
| `long-outage-400-mbit`, `long-outage-200-mbit` | 16 | 9,505, 9,507, also without a quorum | Passed |

## An idle machine, commit 2363a1c8

AMD EPYC with 32 virtual cores. Two runs on 16 cores each shared it at a time. In the first 13 minutes, those cores waited 999 s for the host.

| Scenario | Cores | Slowest answer, ms | Result |
|---|---|---|---|
| `change-members` | 32 | 963 | Passed |
| `rolling-upgrade` | 32 | 730 | Passed |
| `rolling-upgrade`, before that | 16 | 2,249 | **Failed:** 127,400 commands did not execute, and four steps came after the load |
| `kill-two` | 16 | 2,847 | **Failed:** 1,379,300 refusals, from 10 s after the restart of the two. Not traced; it also failed at that step on 12 cores |
| `many-connections` | 16 | 2,215 | **Failed:** 28,278 refusals in the first 5 s, and an RSS of 4,453 MiB against 3,072. Not traced |
| `reference`, `one-seat`, `chain` | 16 | 345, 327, 316 | Passed |
| `kill-one`, `pause`, `two-down`, `kill-during-recovery` | 16 | 728, 433, 893, 701 | Passed |
| `wipe`, `power-loss-one`, `rolling-restart`, `recovery-storm` | 16 | 407, 439, 684, 1,904 | Passed |
| `cut-link`, `one-way-cuts`, `flapping`, `packet-loss` | 16 | 548, 704, 784, 332 | Passed |
| `clock-offset`, `slow-disk`, `stutter` | 16 | 340, 492, 423 | Passed |
| `kill-all`, `power-loss-all`, `isolated-regions` | 16 | 9,525, 9,586, 9,507, also without a quorum | Passed |

No time was left to repeat `kill-two`, `many-connections` and the two bursts of unbatched commands on 32 cores. Not run in this series: `hot-1000`, `long-outage`, the six outages on slow links,
`slow-laggard`, `overload`, `non-reading-client`, `soak`, `rebuild`, `rebuild-baseline`, `platform-kill-one`, and `platform` at its rate.

## An idle machine, commit a75dbd47

AMD EPYC with 32 virtual cores. The runs on 12 and on 20 cores shared it.

| Scenario | Cores | Slowest answer, ms | Result |
|---|---|---|---|
| `change-members` | 32 | 972 | Passed |
| `rolling-upgrade` | 20 | 1,200 | Passed, but does not count: the two builds [executed alike](epochs.md#what-an-upgrade-test-with-readers-showed) |
| `partition` | 12 | 933 | Passed |
| `kill-one`, `pause`, `two-down`, `kill-two` | 12 | 2,500 to 2,902 | Failed, with 1.1 to 2.4 million refusals. They began in the second or third second, before any fault |

## 12 cores of a busy machine

| Scenario | Commit | Slowest answer, ms | Result |
|---|---|---|---|
| `change-members` | 532b744a | 7,476 | Failed: saturated from the start, and 27% refused |
| The same with 10,000 events and two readers at 60,000/s | 532b744a | 2,148 | Failed: 9,687 refusals while two learners restored and warmed up, and the last step came after the load |
| The same on numbered seats at 60,000/s | 58c5479d | 1,026 | Passed |
| `star`, `link-chain`, `triangle-tail` | 58c5479d | 1,853, 1,395, 920 | Passed |
| `slow-disks` | 58c5479d | 3,765 | Passed |
| `recovery-storm-unbatched`, `recovery-storm-acknowledged` | 58c5479d | 2,961, 3,645 | Failed: 24,857 and 31,528 refusals, since 12 cores admit only 32,768 open instances and the scenarios need 50,000 |
| `platform` with 10,000 events and two readers at 50,000/s, through an upgrade of all five, the finalization and a restart | 686b327d | 1,006 | Every command executed. The readers, of the first build, blocked the finalization until they were stopped |
| `power-loss-all` at 30,000/s, on 16 shared cores at a load average of 265 | 0a779e2a | 10,322 | Failed: served again after 44 s. A `wipe` that followed was stopped |
