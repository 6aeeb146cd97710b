# A refused unary call skipped the token check

**Found by** a developer (a model), from the code.

**Cause.** `UnaryShedder` relied on an earlier token of the connection. On a shared connection, such as a proxy's, a call without a valid token
got `OVERLOADED` instead of `UNAUTHENTICATED`. It never executed.

**Fix.** It refuses only calls with a valid token, and passes the others to gRPC, which rejects them. **Cost:** one comparison per refusal.

**Test.** `ClientSecurityTest.saturatedEventLoopChecksTheTokenOfEachCall`.
