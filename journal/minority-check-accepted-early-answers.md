# The minority check accepted an answer before the commit

**Found by** a review of the checks that earlier commits had loosened.

**Symptom and cause.** Since 862117b, `MINORITY_ACKNOWLEDGED` lets a replica that only receives [answer a retry](joining.md) if the majority's
feed has the result. The feed has the timestamp of the proposal, not the time of the commit, so an answer 1 ms after the first attempt passed.

**Fix.** A client cannot observe the time of a commit, so the check uses two lower bounds.

- A joined answer must follow the other attempt by 60 ms, the least time for a proposal and a vote.
- `one-way-cuts` has a second phase of 3 s in which only that replica receives messages. It sees the proposals for 16 hedged holds, but none
  gets a third vote. Any result of any replica is a violation, with no exemption.

In the first phase, an answer after 60 ms and before the commit still passes. The second phase is there to catch a replica that answers so.

**Cost.** The fault takes 20 s, about 12 s more.

**Test.** `checker.test.js` rejects answers after 1 and 59 ms, which the previous checker accepted. Three consecutive `one-way-cuts` on real
processes passed. The second phase has not been run against a build that answers early.
