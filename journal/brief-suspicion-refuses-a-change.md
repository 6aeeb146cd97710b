# A brief suspicion refused a change of members or capacity

**Found by** a model, in a run of all tests at a load average of 130 to 200. Two failed with "nothing has changed".
In `ProxyConfigurationTest`, `member add` came 0.3 s after a rotation had closed the peers' connections. In `FullHeapTest`, `capacity` named a member that had just answered; its log was not kept.

**Cause.** A replica waits for no peer that it suspects, so it refuses at once. The command repeated only a refusal for lack of history.

**Fix.** It repeats every refusal that depends on the members' present state, seven times in about 3 s. A refusal has changed nothing, so that is safe. Waiting in the replica would also have delayed promotions and the next change.

**Cost.** With a member that is really down, the refusal comes 3 s later.

**Test.** `EpochOptionsTest`. The two tests are unchanged.
