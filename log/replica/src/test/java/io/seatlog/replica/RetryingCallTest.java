package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryingCallTest {
    private record ScriptedLog(Iterator<Outcome> outcomes) implements CommandLog {
        @Override
        public void submit(Batch commands, Consumer<Results> listener) {
            listener.accept(Results.createUniform(IntStream.of(0), outcomes.next()));
        }

        @Override
        public LogStatus getStatus() {
            return new LogStatus(LogStatus.State.SERVING, List.of(), Map.of());
        }
    }

    @Test
    void retriesFutureRequestIdWhileEarlierAttemptMayExecute() {
        var log = new ScriptedLog(List.of(Outcome.OUTCOME_UNKNOWN, Outcome.REQUEST_ID_IN_FUTURE, Outcome.DUPLICATE)
                .iterator());

        Reply reply = RetryingCall.startCall(
                        log, new PendingSubmissions(), Request.create(new byte[0], 1), Duration.ofMinutes(1))
                .join();

        assertThat(reply.outcome()).isEqualTo(Outcome.DUPLICATE);
    }
}
