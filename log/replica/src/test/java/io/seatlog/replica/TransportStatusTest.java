package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.transport.relay.Route;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransportStatusTest {
    @Test
    void namesMembersWhoseIdsExceedTheWidthOfAMask() {
        assertThat(TransportStatus.describeRoute(new Route(List.of(0, 31, 32, 70))))
                .startsWith("The link to replica #70 is down, so messages go through replica #31, replica #32.");
    }
}
