# The Node.js example failed with TLS to an IP address

**Found by** an independent tester (a model), on Node.js 26: `Setting the TLS ServerName to an IP address is not permitted`.

**Cause.** `@grpc/grpc-js` uses the host as the TLS server name, even if it is an IP address.

**Fix.** The example sends a fixed name, and checks the certificate against the address. There is no cost. On Node.js 26.10 it bought a seat,
and rejected the same replica at an address that its certificate lacks.

**Test.** `DocumentedExamplesTest.nodeExamplePurchasesSeatWithAndWithoutTls`, with `--throw-deprecation` so that Node.js 20 fails too.
