# Late progress after a restart with wrong clocks

**Found by** the simulator, with seed 20002481 on release 0.4.0: a probe had not executed within 5 s. Of eight replicas, three kept failing, so every quorum
needed the other five. Four of those restarted at once: three with clocks 29 minutes ahead, and one 213 days.

| Seconds after the restart | Event |
|---|---|
| 0 to 1.9 | The replicas agree on cluster time, which follows the fast majority, and establish contact. Each attempt of the probe is refused at once. |
| 1.9 | An attempt is admitted. It is proposed 0.3 s later. |
| 2.2 to 2.6 | One member of the quorum relays through a failing replica, which pauses. Its vote arrives 0.9 s late, after a recovery has begun. |
| 3.9 | The recovery decides Nop, and the command is proposed again. |
| 4.5 | It is answered with `REQUEST_EXPIRED`, since its ID is 29 minutes before cluster time. |
| 5 | The probe's second request, with a new ID, is still open. |

**Result.** No answer was wrong, and no promise was broken: the slowest attempt of that request took 2.6 s. `PROGRESS` is stricter than the promise, since it counts the refusals
and both requests against one limit. Neither the protocol nor the check was changed. That a wrong majority sets the time at a start is a documented limit.

**Test.** The seed has another schedule now, so `WrongClockRestartTest` scripts it. The first script had five replicas and limited only each attempt, so it
passed where the seed had failed. It now also restarts five of eight replicas, stalls one for 0.9 s, and applies the deadline of `PROGRESS`:

| Clocks of the five | One-way delay | Time to the last member's first command, over 39 or 48 stalls |
|---|---|---|
| Four fast, one correct | 45 to 125 ms | 2.3 to 4.2 s. Cluster time stays correct, whether or not that replica restarts, so no request expires. |
| All fast | 45 to 125 ms | 3.1 to 4.5 s |
| All fast | 50 ms more, as for a relayed route | 4.5 to 5.3 s, each with a Nop. One of the 14 schedules over 5 s is the expected failure. |
