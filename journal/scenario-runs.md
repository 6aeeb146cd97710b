# Runs of the scenarios

Every run of `bench --scenario` in the last work on 0.5.0, each once. Every history was clean. The requirements are meant for 32 cores.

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
