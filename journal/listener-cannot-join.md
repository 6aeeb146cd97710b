# An embedded replica with an execution listener could not join

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** It stayed `STARTING`, with `configuration fingerprint is 1073886, expected 0`.

**Cause.** The only overload with a listener took a `Transport`, whose fingerprint no public method returned.

**Fix.** `Replica.start` also takes addresses, credentials and a listener. The overload without a listener calls that one.

**Cost.** None.

**Test.** `ListenerOverloadTest`.
