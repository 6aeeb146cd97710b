package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import org.junit.jupiter.api.Test;

class AnnouncementCheckerTest {
    @Test
    void rejectsOnlyTimestampsThatTheSameCoordinatorAnnounced() {
        var checker = new AnnouncementChecker();
        checker.recordAnnouncement(0, new Interval(10, 20));
        checker.checkProposal(new InstanceId(0, 21));
        checker.checkProposal(new InstanceId(1, 20));

        assertThatThrownBy(() -> checker.checkProposal(new InstanceId(0, 20)))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("announced it as unused");
    }
}
