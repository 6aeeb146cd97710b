# The client of 0.3.0 reported "invalid" for a purchase that executed

Found by an independent tester (a model). The client's clock was 15 s ahead, and the link to its first replica stalled for 7 s. The
second replica answered `INVALID`, and the first attempt executed once the request ID had become valid.

**Cause.** After 0.3.0, `INVALID` gained a second meaning, for an ID from the future, which covers only one attempt. The released client
takes every `INVALID` as final.

**Fix.** That client sends no ping. A stream without one gets the refusal `OVERLOADED`, with the time until the ID is valid as its retry
delay. Every client knows that a refusal covers only its own attempt.

**Rejected.** `REQUEST_EXPIRED`, the answer of 0.3.0, now promises that the request does not first execute later. `NO_QUORUM` makes the old
client avoid the replica.

**Cost.** On such a stream the status does not name the wrong clock. Unary and HTTP calls still get the error with both times, so a
program that retries them must not take it as final after an attempt with an unknown outcome. The Node.js example of 0.3.0 does.

**Removed in 0.5.0.** The branch served only that client, and hid the wrong clock from every other stream without a ping. All interfaces now give the same error.
