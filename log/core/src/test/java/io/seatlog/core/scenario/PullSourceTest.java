package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Message.Commit;
import org.junit.jupiter.api.Test;

class PullSourceTest extends Scenario {
    /** R3 is the nearest peer of R2, and its announcements keep advancing the prefix that R2 knows. */
    @Test
    void replacesSourceThatAnswersWithoutTheDecision() {
        startCluster();
        cluster.enableLatency();
        runFor(6 * SECOND);
        cluster.addDropRule(packet -> packet.sender() == R3 && packet.receiver() == R2 && packet.hasType(Commit.class));

        Attempt x = submitRequest(R3, createRequest("x", KEY));
        runFor(SECOND);

        assertThat(hasExecuted(R2, x.request)).isTrue();
    }
}
