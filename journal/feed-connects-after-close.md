# A replica logged gRPC's "Panic!" when it adopted the cluster version

**Found by** a model, as a lead. An empty replica in a cluster of 0.5.0 stops and starts again with cluster version 1. In 10 such starts on busy cores, it logged the error twice, and continued.

**Cause.** That stop can come within milliseconds of the start. The first sample of the read side then connected the feed to its peers after `FeedPeers` had closed, so that nothing closed those channels, and their event loop had ended.
Tests stop only replicas that have served.

**Fix.** A closed `FeedPeers` connects to nothing. It has no cost. Ten further starts logged no error.

**Test.** `FeedPeersTest.createsNoChannelAfterClose`.
