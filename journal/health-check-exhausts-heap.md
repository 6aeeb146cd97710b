# Health checks without a token stopped a replica

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** Eight gzip-compressed health checks of 16 KB, or 1,600 of 4 KB, ended a replica with `OutOfMemoryError`.

**Cause.** Every method accepted 4 MiB after decompression.

- protobuf keeps unknown fields, and an empty group of 2 bytes becomes about 400 bytes of objects: 0.9 GB per request.
- The health service repeats an unknown service name in its status, which percent-encoding turned into 12 MiB that no budget counted.

**Fix.** `RequestLimits` wraps every service. It reads at most 16 KiB of a request, parses it without unknown fields, and truncates
error descriptions to 512 characters. `SubmitStream` keeps its 4 MiB, and also discards unknown fields.

The same mistake was in gRPC's own errors, which repeat the path, method, content type and encoding. HPACK lets a client repeat 4 KiB of
those in one byte. `GrpcConnectionUsage` now resets a stream on which one exceeds 256 bytes. It installs its frame listener at the
handler's first flush, because after the first read would leave that read's frames unchecked.

The HTTP port decompresses nothing, and its errors quote at most 64 characters or one request line.

**Cost.** A unary request between 16 KiB and 4 MiB gets `RESOURCE_EXHAUSTED` where it got `INVALID_ARGUMENT`. Every valid one is under 1 KiB.
Each request is copied once more.

**Test.** `GrpcRequestLimitTest`; 18 of its 20 cases fail without the fix.
