# A huge TTL threw instead of failing the future

**Found by** an independent tester (a model). `SeatClient.hold` with a TTL of `Long.MAX_VALUE` seconds threw `ArithmeticException`.

**Cause.** `Duration.toMillis` overflows.

**Fix.** The conversion saturates, so the replica rejects the value like any other. It costs nothing.

**Test.** `SeatClientTest.failsTheFutureOfInvalidInput`.
