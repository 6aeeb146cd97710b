# A slow disk delayed hot seats while another replica was down

**Found by** a tester (a model). With one replica down and 350 ms per sync on another, commands on hot seats took 1 s in every region.

**Cause.** A replica that is down grants no lease. Its Nops replace the lease, but the slow replica's own unsynced vote may have helped to decide them, and a crash would undo that vote.
So its proposals did not [leave early](early-messages.md), and all later commands on their seats waited for its syncs.

**Fix.** A proposal also leaves early once a peer's heartbeat reports those timestamps as decided. That peer has seen only synced votes, so no crash changes the decision.
The slow replica now stamps at most 100 ms ahead also beside a suspected one, which keeps its proposals below those Nops. Its lead had been up to 600 ms.

| Simulated, mean in ms | Healthy regions | The slow replica |
|---|---|---|
| None down | 240 to 252 | 768 |
| One down, with the first change alone | 711 to 766 | 1,247 |
| One down, with both | 225 to 249 | 785 |

**Cost.** None measured; no message changes. It did not run on processes.

**Test.** `SlowDiskTest.slowDiskStopsDelayingHotSeatsOfOtherReplicasWhileOneIsDown`, which was expected to fail. The random runs check only the 5 s.
