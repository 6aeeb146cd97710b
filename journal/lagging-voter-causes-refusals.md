# A voter's backlog caused refusals

**Found by** `soak` and by a tester (a model). While the only quorum had a replica that executed its backlog, most new commands were refused: 1.7 million in 8 s, and 75% beside two slow executors and one dead replica.

**Cause.** Admission followed the executors of the fastest quorum. But a vote needs no executor. A peer's executor matters for two other reasons only:

- It may have to answer the retries after a further failure. With k replicas down, f − k more can fail, so f + 1 − k current executors suffice.
- Its backlog stays in its instance store, and a full store ends its votes.

**Fix.** The f slowest executors of the replicas that are up do not count. With all up, that is the old rule. A replica that returns from a silence counts as down until its delay has stayed below 1 s for 2.5 s.
Each replica reports its executor's weight only as far as a needed executor is late too, or as its backlog exceeds three quarters of its store. The second part grows with the backlog, so the rate settles at that executor's.
The heartbeat's fields are unchanged, and 0.5.0 reads them in the same sense.

The votes' delays now have their own quorum and bound for outliers. Before, busy executors raised that bound, and a minority's slow link or protocol thread then throttled everybody.

| Option | Verdict |
|---|---|
| Ignore every peer's executor that is over 1 s behind | Not built. The controller holds a slow executor at 200 ms, so it never gets there |
| Count every laggard as a failure | Not built. An overload alone could then leave a single current replica |
| Report only the votes' delay, under cluster version 2 | Not built: capping the report needs no version |

Refused share in the simulator, with one replica killed for 10 s of 20:

| Executors | Before | The f slowest omitted | **Also a returning replica** |
|---|---|---|---|
| Two at a quarter of the load; two seeds | 52%, 51% | 13%, 10% | None |
| All at 59% load, with stalls of up to 1 s; three seeds | 17.5%, 9.8%, 0.6% | 8.7%, none, none | Not run |

**Wrong guess.** I expected the middle column to suffice. The killed replica came back with a backlog, was the third laggard of five, and so throttled more than while it was down.
Three that restarted together also took each other for needed, so a returning replica now reports only the part that fills its store.

**On processes,** at 80,000 commands/s on 10 cores, two replicas restarted after 10 s, and two others were killed 6 s later. Before, nearly all commands were refused for the 4 s of the backlogs.
Now none were from the laggards' first votes, in two runs, while they were up to 27 s behind. But on these shared cores they needed over 10 s for their backlogs.
They had also not begun to vote at the second kill, so those runs lacked a quorum for 3 and 7 s, and answers took 5.8 and 9.5 s. Why they started later was not traced.

One run of `change-members` on those 10 cores refused nothing, and its slowest answer took 1.8 s, where the scenario allows 1.5. The kill just after a promotion with a large catalog was not repeated.

**Cost.** While a replica is down, up to f others can fall behind by three quarters of their stores, and refuse their own clients meanwhile. If the cluster then loses more than f in all, those retries wait for that backlog.
Executors that stay slower than the load still cause refusals once their stores are that full: every quorum needs one of them.

**Tests.** `NeededExecutorTest` and `LaggingVoterTest`. `LaggingQuorumTest` had required the refusals, and now describes a laggard whose store is full.
The simulator's check of progress accepts a timely refusal, and no overload test had combined a slow minority with a crash.
