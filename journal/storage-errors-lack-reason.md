# Storage errors repeated the path instead of the reason

**Found by** an independent tester (a model), on the build d081118.

**Symptom.** `cannot read PATH: PATH`.

**Cause.** The message of `NoSuchFileException` and `AccessDeniedException` is only the path.

**Fix.** `FileDisk` derives the reason from the root cause.

**Cost.** None.

**Test.** `FileDiskTest.errorNamesThePathOnceAndTheReason`.
