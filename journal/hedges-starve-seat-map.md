# Hedges made a seat map fail on a slow downlink

**Found by** an independent tester (a model), on the build 80c2b55.

**Symptom.** A map that needs 7.5 s failed with a timeout of 10 s.

**Cause.** The client hedged after half of the time, and the copies shared the link.

**Fix.** The replica sends the size as a header, and the client hedges a transfer only if it is too slow for the deadline.

**Cost.** A link that slows down late in a transfer is hedged later.

**Test.** `SeatClientTest.hedgesASeatMapOnlyIfItsTransferWouldEndTooLate`. The tester's script succeeds in 3 of 3 calls.
