package io.seatlog.cli.imports;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.seatlog.api.EventInfo;
import io.seatlog.client.ClientCredentials;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;

/** Repeats stale reads of events until they reflect a known version. */
final class EventReader {
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    record Request(long eventId, long minVersion) {}

    private final LongFunction<CompletableFuture<EventInfo>> getEvent;
    private final Duration timeout;

    EventReader(LongFunction<CompletableFuture<EventInfo>> getEvent, Duration timeout) {
        this.getEvent = getEvent;
        this.timeout = timeout;
    }

    /** @throws ImportStalledException if an event stays outdated or unavailable for the timeout */
    List<EventInfo> readEvents(List<Request> requests) {
        List<CompletableFuture<EventInfo>> reads = requests.stream()
                .map(request -> getEvent.apply(request.eventId))
                .toList();
        List<EventInfo> events = new ArrayList<>();
        for (int index = 0; index < requests.size(); index++) {
            events.add(awaitVersion(requests.get(index), reads.get(index)));
        }
        return events;
    }

    private EventInfo awaitVersion(Request request, CompletableFuture<EventInfo> firstRead) {
        long startNanos = System.nanoTime();
        CompletableFuture<EventInfo> read = firstRead;
        for (Duration delay = Duration.ZERO; ; delay = RETRY_DELAY) {
            String problem;
            try {
                EventInfo event = read.join();
                if (event.getVersion() >= request.minVersion) {
                    return event;
                }
                problem = "it has the version " + event.getVersion();
            } catch (CompletionException exception) {
                Status status = Status.fromThrowable(exception);
                if (ClientCredentials.isCredentialFailure(status)) {
                    throw exception;
                }
                problem = status.getCode() + ": " + status.getDescription();
            }
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new ImportStalledException(
                        "the nearest replica has not served version %d of event %d within %d s (%s)"
                                .formatted(request.minVersion, request.eventId, timeout.toSeconds(), problem));
            }
            // The first reads of a group may all have preceded the replica's recovery.
            Uninterruptibles.sleepUninterruptibly(delay);
            read = getEvent.apply(request.eventId);
        }
    }
}
