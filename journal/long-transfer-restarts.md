# A long snapshot transfer restarts at every stall

**Found by** a developer (a model), with three replicas of 4 GiB, 250,000 commands/s, a table at its limit and a build that logged why each transfer ended.

| Laggard's link | Transfer ended | Reason |
|---|---|---|
| 7 MB/s, about the consensus traffic | Twice, after 24 MB or less | 1.2 s of silence without contact |
| 13 MB/s | After 136 MB | 3.1 s of silence without contact |
| 13 MB/s | After 294 MB and 77 s | The source's instance store was full. That is the documented limit, and the replica reported it. |

**Cause.** Received packs extended the timeout only while the source was in contact. Heartbeats share the saturated link, so a stall
ends the contact too, and 1.2 s then discarded a transfer of any length.

**Fix.** The timeout is at least a quarter of the transfer's duration so far, up to 8 s.

**Cost.** A source that crashes during a long transfer is replaced up to 6.8 s later.

**Rerun.** At 19 MB/s, one transfer of 711 MiB finished without a restart. The slower links were not run again.

**Test.** `BoundedStateTest.longTransferSurvivesLossOfContact`.
