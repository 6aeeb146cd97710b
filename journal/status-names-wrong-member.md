# `status` named the wrong member of a cut link

**Found by** a tester (a model), after cancelled additions had taken the member IDs to 32.

**Cause.** `TransportStatus` put a route's member IDs into a mask for indexes, so the ID 32 became 0.

**Fix.** It formats each ID by itself, at no cost. A search of all shifts and of the arrays per replica found no other: the protocol, the relay and the client use indexes.
Only the simulator has masks of IDs, and limits them to 16, which is why it could not find this.

**Test.** `TransportStatusTest`.
