# A laggard could hold four copies of its state

**Found by** a developer (a model), from reading the code. It was shown in a script, not on processes.

**Symptom.** A laggard that was receiving a snapshot captured its own for another laggard. Beside the live state and a periodic snapshot being saved, that is a fourth
copy if the state machine copies its state for a capture. The heap budget has three.

**Cause.** The incoming snapshot was counted only in the periodic check, which released the capture after it had been made.

**Fix.** A request causes no capture that does not fit beside the incoming snapshot.

**Cost.** The requester gets no answer, and changes its source after a timeout. Before, it was told that the snapshot had been released.

**Test.** `SnapshotSharingTest.laggardCapturesNoSnapshotForAPeerWhileItReceivesOne`.
