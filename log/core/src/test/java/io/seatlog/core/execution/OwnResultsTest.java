package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.core.testing.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OwnResultsTest {
    @Test
    void reportsRequestThatExpiredByRewindOnceWatermarkReachesItsTimestamp() {
        long timestamp = 1_800_000_000_000_000L;
        List<ExecutorOutput> outputs = new ArrayList<>();
        var ownResults = new OwnResults(60_000_000, outputs::add);
        Results results = Results.createUniform(IntStream.of(0), Outcome.REQUEST_EXPIRED);

        ownResults.reportResults(
                timestamp, Request.createBatch(List.of(new Request("x", timestamp, 0, 1))), results, timestamp - 1);
        ownResults.reportDelayedResults(timestamp);

        assertThat(outputs).containsExactly(new ExecutorOutput.Executed(timestamp, results));
    }
}
