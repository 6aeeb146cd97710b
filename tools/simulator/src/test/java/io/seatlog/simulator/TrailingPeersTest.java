package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.model.InstanceId;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The times are those of seed 4001041 at 46b72ee: after a stall of 3 s, R1 advances first, and R3 stays behind. */
class TrailingPeersTest {
    private static final long STUCK_WATERMARK = 46_235_218;

    private final TrailingPeers peers = new TrailingPeers(4, 500_000);

    @BeforeEach
    void recordSamples() {
        peers.recordSample(50_250_000, 45_906_383, 47_303_459, 47_073_908, 45_906_383);
        peers.recordSample(50_500_000, 47_073_908, 49_754_152, 47_073_908, 45_906_383);
    }

    @Test
    void allowsNewProposalsOfPeersThatHaveNotTruncated() {
        assertThat(peers.isStorageRequired(new InstanceId(0, 50_449_511), STUCK_WATERMARK))
                .isTrue();
        assertThat(peers.isStorageRequired(new InstanceId(2, 50_531_981), STUCK_WATERMARK))
                .isTrue();
    }

    @Test
    void rejectsProposalOfPeerThatHasTruncated() {
        assertThat(peers.isStorageRequired(new InstanceId(1, 50_548_909), STUCK_WATERMARK))
                .isFalse();
    }

    @Test
    void rejectsBacklogOfTrailingPeer() {
        assertThat(peers.isStorageRequired(new InstanceId(2, 48_734_152), STUCK_WATERMARK))
                .isFalse();
    }

    @Test
    void creditsEachProposalOnce() {
        var required = Map.of(new InstanceId(0, 50_449_511), 500L);

        assertThat(peers.updateAllowedBytes(1_000, required)).isEqualTo(1_500);
        assertThat(peers.updateAllowedBytes(1_500, required)).isEqualTo(1_500);
    }

    @Test
    void allowsNothingAtReplicaThatIsNotStuck() {
        assertThat(peers.isStorageRequired(new InstanceId(2, 50_531_981), 50_340_845))
                .isFalse();
    }
}
