package io.seatlog.replica.pipeline;

import io.seatlog.command.LogStatus;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the protocol's status for other threads, and logs its changes. */
final class StatusPublisher {
    /** The name of the public class, by which applications configure their logging. */
    private static final Logger LOGGER = LoggerFactory.getLogger("io.seatlog.replica.Replica");

    private static final long INTERVAL_MICROS = 20_000;

    private final Supplier<LogStatus> readStatus;
    private volatile LogStatus status;
    private long publishedAt;
    private List<String> loggedNotices = List.of();

    StatusPublisher(Supplier<LogStatus> readStatus) {
        this.readStatus = readStatus;
        status = readStatus.get();
    }

    LogStatus getStatus() {
        return status;
    }

    void publishIfDue(long monotonicMicros) {
        if (monotonicMicros - publishedAt >= INTERVAL_MICROS) {
            publishedAt = monotonicMicros;
            publishStatus();
        }
    }

    void publishStatus() {
        LogStatus previous = status;
        LogStatus current = readStatus.get();
        status = current;
        if (isLoggedTransition(previous.state(), current.state())) {
            LOGGER.info("State is {}", current.state());
        }
        if (!current.suspectedReplicas().equals(previous.suspectedReplicas())) {
            LOGGER.info("Suspected replicas: {}", current.suspectedReplicas());
        }
        current.notices().stream()
                .filter(notice -> !loggedNotices.contains(notice))
                .forEach(LOGGER::warn);
        loggedNotices = current.notices();
    }

    /** Under overload the state alternates between SERVING and OVERLOADED many times a second. */
    static boolean isLoggedTransition(LogStatus.State previous, LogStatus.State current) {
        return current != previous && !(previous.isServing() && current.isServing());
    }
}
