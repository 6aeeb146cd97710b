# Health watches without a token stopped a loaded replica

**Found by** an independent tester (a model), on the build 80c2b55.

**Symptom.** About 43,000 `Health/Watch` calls exhausted a heap of 512 MiB at 50,000 holds/s.

**Cause.** A watch retains 5 KiB and counts as 2 KiB, and a client without a token could fill the whole request budget.

**Fix.** Connections without a token share a budget of 8 MiB. Their number is limited to one per MiB of heap, at most 4,096.
An authenticated connection, such as a shared proxy's, may have 256 open calls without a token. Further ones fail, and it stays open.

**Cost.** A larger burst of simultaneous handshakes loses its oldest connections.

**Test.** Three cases of `ClientSecurityTest` fail without the fix. In one run of the tester's script, the replica survived 60,000 calls.
