package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.client.RequestIds;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RequestIdConflictTest {
    /** Exit code 3 would tell a script that nothing changed, and to retry under a new ID. */
    @Test
    void retryWithReorderedSeatsIsNotAdvisedToUseANewId(@TempDir Path directory) throws Exception {
        try (var _ = new InProcessCluster(directory, 10, 1, "sydney")) {
            UUID id = RequestIds.createRequestId();
            CliResult first =
                    CliResult.runCommand("hold", "1,2", "--owner=42", "--request-id", id, "--config", directory);

            CliResult reordered =
                    CliResult.runCommand("hold", "2,1", "--owner=42", "--request-id", id, "--config", directory);

            assertThat(reordered.exitCode()).isEqualTo(ExitCode.OUTCOME_UNKNOWN);
            assertThat(reordered.output())
                    .contains("REQUEST_ID_CONFLICT", "order of the seats", "a new ID could execute it twice");
            TestDeployment.requireSuccess(first);
            assertThat(CliResult.runCommand("hold", "1,2", "--owner=42", "--request-id", id, "--config", directory))
                    .isEqualTo(first);
        }
    }
}
