# Oversized and malformed gRPC messages had the wrong status

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** A batch over 4 MiB ended its stream with `CANCELLED`. An oversized compressed or a malformed unary request gave `UNKNOWN`.

**Cause.** gRPC enforced the size limit in its deframer, which can only reset a stream whose headers are sent. An exception of a
marshaller counts as an application error.

**Fix.** gRPC's limit is off. `CallUsage` stops passing on frames once a message has exceeded 4 MiB, and ends the call with
`RESOURCE_EXHAUSTED`, after a stream's pending results. `RequestLimits` parses requests itself, and answers `INVALID_ARGUMENT`.
A slightly higher limit in gRPC was rejected, since it only moves the size at which the reset occurs.

**Cost.** A message whose prefix announces too much is rejected after 4 MiB have arrived, and no longer at the prefix.

**Test.** `GrpcRequestLimitTest`.
