# Hedges made a seat map fail on a slow downlink

**Found by** an independent tester (a model), on the build 80c2b55.

**Symptom.** A map that needs 7.5 s failed with a timeout of 10 s.

**Cause.** The client hedged after half of the time, and the copies shared the link.

**Fix.** The replica sends the size as a header, and the client hedges a transfer only if it is too slow for the deadline.

**Cost.** A link that slows down late in a transfer is hedged later.

**Test.** `SeatClientTest.hedgesASeatMapOnlyIfItsTransferWouldEndTooLate`. The tester's script succeeds in 3 of 3 calls.

## Progress arrives in frames

`SeatClientTest` failed once on busy cores: a map that needed 6 s of its 9 s was hedged. With nine busy loops on its core, it failed in five of six runs.
The first guess was that the test's proxy had slowed down by the 60% that the rule allows. A log of the progress showed 10%. gRPC reports bytes only per complete HTTP/2 frame,
which was 30% of that map, and the rule compared the elapsed time with the last complete frame. The client now hedges when the *next* frame is behind schedule.
A map of 260,000 seats shows the old error on idle cores too.
