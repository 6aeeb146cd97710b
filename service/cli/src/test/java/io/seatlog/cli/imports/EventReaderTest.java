package io.seatlog.cli.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.seatlog.api.EventInfo;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EventReaderTest {
    private static final List<EventReader.Request> REQUESTS = List.of(new EventReader.Request(7, 2));

    @Test
    void laggingReplicaIsAskedUntilItHasTheVersion() {
        Iterator<CompletableFuture<EventInfo>> answers = List.of(
                        failRead(Status.NOT_FOUND), answerRead(1), failRead(Status.UNAVAILABLE), answerRead(2))
                .iterator();

        assertThat(new EventReader(_ -> answers.next(), Duration.ofHours(1)).readEvents(REQUESTS))
                .map(EventInfo::getVersion)
                .containsExactly(2L);
    }

    @Test
    void replicaThatStaysBehindStallsTheImport() {
        assertThatThrownBy(() ->
                        new EventReader(_ -> failRead(Status.NOT_FOUND), Duration.ofMillis(1)).readEvents(REQUESTS))
                .isInstanceOf(ImportStalledException.class)
                .hasMessageContaining("version 2 of event 7");
    }

    @Test
    void deniedReadIsNotRepeated() {
        assertThatThrownBy(() -> new EventReader(_ -> failRead(Status.PERMISSION_DENIED), Duration.ofHours(1))
                        .readEvents(REQUESTS))
                .hasMessageContaining("PERMISSION_DENIED");
    }

    private static CompletableFuture<EventInfo> answerRead(long version) {
        return completedFuture(EventInfo.newBuilder().setVersion(version).build());
    }

    private static CompletableFuture<EventInfo> failRead(Status status) {
        return failedFuture(status.asRuntimeException());
    }
}
