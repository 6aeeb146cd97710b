# The minority check accepted an answer before the commit

**Found by** a review of the checks that earlier commits had loosened.

**Symptom and cause.** Since 862117b, `MINORITY_ACKNOWLEDGED` lets a replica that only receives [answer a retry](joining.md) if the majority's
feed has the result. The feed has the timestamp of the proposal, not the time of the commit, so an answer 1 ms after the first attempt passed.

**Fix.** A client cannot observe the time of a commit, so the check uses two lower bounds.

- A joined answer must follow the other attempt by the shortest emulated path from its coordinator through a third voter to the
  answering replica. No correct replica can know of the commit earlier. A first version required only 60 ms, which is less than most
  proposals take to arrive.
- `one-way-cuts` has a second phase of 3 s in which only that replica receives messages. It sees the proposals for 16 hedged holds, but none
  gets a third vote. Any result of any replica is a violation, with no exemption.

In the first phase, an early answer can still pass if the machine delays the commit beyond that bound. The second phase does not depend on timing.

**Cost.** The fault takes 20 s, about 12 s more.

**Test.** `checker.test.js` rejects answers after 1, 59, 60 and 172 ms on a path of 172.5 ms.
