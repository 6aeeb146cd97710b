# The client and the log gave an application two Netty versions

**Found by** an independent tester (a model). With `seatlog-client` listed before `seatlog-replica`, `ClientCredentials.create` and a replica with TLS
threw `NoClassDefFoundError`.

**Cause.** The parent's BOM does not apply to what an application resolves through these artifacts. The client got 4.2.17 from `grpc-netty`, and the
transport declared 4.2.21.

**Fix.** `grpc-netty` brings no Netty. Each module declares the Netty artifacts that it or gRPC needs, with `netty.version`.

**Test.** The enforcer's `dependencyConvergence` fails the build if a module sees two Netty versions. It does so without the exclusion. The BOM is gone,
since the rule would only see the versions that it manages.

**Left as it is.** An application gets gRPC's Android build of Guava if it lists the client first.
