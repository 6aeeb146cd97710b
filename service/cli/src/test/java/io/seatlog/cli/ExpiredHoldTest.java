package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.client.RequestIds;
import io.seatlog.client.SeatCommand;
import io.seatlog.client.SeatResult;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ExpiredHoldTest {
    @Test
    void lateRetryOfHoldIsReportedAsExpired(@TempDir Path directory) throws Exception {
        try (var cluster = new InProcessCluster(directory, 10, 1, "sydney")) {
            UUID id = RequestIds.createRequestId();
            SeatCommand hold = SeatCommand.hold(42, Duration.ofMillis(20), 1);
            Instant expiry = ((SeatResult.Executed)
                            cluster.client.submit(id, hold).join())
                    .expiresAt()
                    .orElseThrow();
            assertThat(expiry.toEpochMilli()).isGreaterThanOrEqualTo((id.getMostSignificantBits() >>> 16) + 20);
            Thread.sleep(Duration.between(Instant.now(), expiry.plusMillis(2)));

            var retried = (SeatResult.Executed) cluster.client.submit(id, hold).join();
            CliResult text = CliResult.runCommand(
                    "hold", "--config", directory, "--request-id", id, "--owner=42", "--ttl=20ms", 1);
            CliResult json = CliResult.runCommand(
                    "hold", "--config", directory, "--request-id", id, "--owner=42", "--ttl=20ms", 1, "--json");

            assertThat(retried.isSuccessful()).isTrue();
            assertThat(retried.isExpired()).isTrue();
            assertThat(retried.getRemainingTime().orElseThrow()).isNegative();
            assertThat(text.output()).startsWith("OK, but EXPIRED: ").contains("ended at " + expiry);
            assertThat(json.parseJson().path("expired").asBoolean()).isTrue();

            var current = (SeatResult.Executed)
                    cluster.client.hold(42, Duration.ofHours(1), 2).join();
            assertThat(current.isExpired()).isFalse();
            assertThat(CliResult.runCommand("extend", "--config", directory, "--owner=42", 2, "--json")
                            .output())
                    .contains("expiresAtMs")
                    .doesNotContain("expired");
        }
    }
}
