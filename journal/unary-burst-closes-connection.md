# Bursts of unary calls closed the connection, or delayed other callers

Found by a tester (a model) on 0.5.0, without any fault. Earlier tests sent bursts of small commands only, and never more than the limit of open calls.

## Large responses

10,000 `GetSectionMap` calls on one channel exceeded the budget of unsent responses, which closed the connection with all its calls. Admission looked only at the memory of requests.

| Option | Result |
|---|---|
| Also look at unsent responses on admission | HTTP/2 can deliver all headers before the first request, and a linearizable read responds later. Behind a proxy, one stalled client would stop all commands. |
| A permit in each service | Each new method can forget it, as this one had. |
| **An interceptor that checks the response** | Chosen: `ResponseLimiter`. Once an eighth of the budget is in use, a read's response above 1 KiB needs a permit, or becomes `OVERLOADED`. A stalled call loses its permit alone. |

A command's result is never replaced. **Cost:** a burst gets about 40 MiB of responses at once, and refusals beyond: 830 of 10,000 maps of 50 KB, where up to 256 MiB had passed. **Test:** `LargeResponseBurstTest`.

## More than 32,768 calls

The replica ended the connection of a client that kept the advertised limit. Netty refuses a stream beyond the limit without recording its ID, so its DATA frame is a connection error.
The two ends count differently: a trace showed up to 33,280 streams, of which 817 had their trailers written, but were not closed yet. The client may replace each stream whose trailers it has.
The replica now enforces twice what it advertises, and the memory budget still counts every stream. **Test:** `IncompleteInputTest.answersEveryUnaryCallOfABurst`.

## Lists of seats

During a burst of `GetSeats` with 1,024 seats, the tester's other callers of a reader waited 3.9 s. Even a 404 took 2.3 s, so the cause was the event loop, not forwarding.
The limit on a turn of the loop starts after 256 calls, here 262,144 reads, and does not cover the delivery of their results.

| Slowest other request during 10,000 calls, single runs on a busy machine | Reader | Voter |
|---|---|---|
| Before | 1.7 to 2.3 s | 1.5 s |
| Each seat counts as a call of the turn | 0.8 to 1.3 s | 3.3 s |
| **At most 131,072 open reads per loop** | 0.3 to 1.1 s | 0.5 s |

**Cost:** lists reach at most 650,000 seats/s per loop at a round trip of 200 ms. **Test:** `UnaryOverloadTest`.
