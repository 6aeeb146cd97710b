# Learning commits: leases or unanimous votes

## Problem

With lookahead every vote matches, but a command still waits until its replica learns the commits of concurrent
instances. A Commit message arrives a round trip and a half after the proposal.

## Options

- **Leases** (c8b4afe, on main). The proposal is its own Accept, and everyone learns from a quorum of AcceptOk.
- **Unanimous learning with fences** (7b935c1, in history only). Votes go to all, and n matching votes commit anywhere.
  n−1 abstentions commit Nop at once, which is unsafe together with leases. That commit has not been through the simulator.

Three alternating runs of each on one 32-core machine that ran nothing else: 400,000 commands/s for 22 s, 1% packet loss
from 10 to 15 s, and virginia killed at 17 s. All six histories were clean. Figures are in ms, as ranges over the runs.

| | Unanimous | Leases |
|---|---|---|
| p99 per second, seconds 3 to 9 | 258–265 | 209–213 |
| p99 per second with 1% loss | 258–263, once 390 | 210–217 |
| Slowest request of another region at the failure | 392–396 | 445–454 |
| Slowest request of another region, per second, afterwards | 388–437 | 260–281 |
| p50 with one replica down | 319–378 | 254–256 |

Leases win everywhere but at the moment of the failure, where they cost 55 ms once. With a replica down there are no n
votes, so the alternative stays as slow as its stall for the whole outage.

A wrong guess: that the shorter stall of fences, 400 against 600 to 900 ms in the first estimate, would make this a close
trade. The Nop ballot ([nop-ballot.md](nop-ballot.md)) removed most of that difference.
