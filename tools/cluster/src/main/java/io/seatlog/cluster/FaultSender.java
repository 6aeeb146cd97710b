package io.seatlog.cluster;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.seatlog.api.Faults;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers one replica's latest faults from a background thread, so that a paused or dead replica blocks nobody. */
final class FaultSender implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FaultSender.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

    private final String name;
    private final AdminConnection connection;
    private final Thread thread;
    private Faults latestFaults = Faults.getDefaultInstance();
    private long latestVersion;
    private long deliveredVersion;
    private @Nullable StatusRuntimeException rejection;

    FaultSender(String name, AdminConnection connection) {
        this.name = name;
        this.connection = connection;
        this.thread = Thread.ofPlatform().daemon().name("faults-" + name).start(this::deliverUntilInterrupted);
    }

    synchronized void setFaults(Faults faults) {
        if (!faults.equals(latestFaults)) {
            latestFaults = faults;
            latestVersion++;
            notifyAll();
        }
    }

    /** Call this between the replica's exit and its restart: a new process has no faults. */
    synchronized void resendFaults() {
        if (!latestFaults.equals(Faults.getDefaultInstance())) {
            latestVersion++;
            notifyAll();
        }
    }

    /** Returns whether the replica has confirmed the latest faults, and throws if it has rejected any. */
    synchronized boolean isDelivered() throws IOException {
        if (rejection != null) {
            throw new IOException("replica " + name + " rejected its faults: " + rejection.getMessage(), rejection);
        }
        return deliveredVersion == latestVersion;
    }

    private void deliverUntilInterrupted() {
        try {
            while (true) {
                deliverLatestFaults();
            }
        } catch (InterruptedException _) {
            // Closed.
        }
    }

    private void deliverLatestFaults() throws InterruptedException {
        Faults faults;
        long version;
        synchronized (this) {
            while (deliveredVersion == latestVersion) {
                wait();
            }
            faults = latestFaults;
            version = latestVersion;
        }
        try {
            connection.setFaults(faults);
        } catch (StatusRuntimeException e) {
            Status.Code code = e.getStatus().getCode();
            if (code != Status.Code.INVALID_ARGUMENT && code != Status.Code.UNIMPLEMENTED) {
                Thread.sleep(RETRY_INTERVAL);
                return;
            }
            LOG.error("Replica {} rejected its faults: {}", name, e.getMessage());
            synchronized (this) {
                rejection = e;
            }
        }
        synchronized (this) {
            deliveredVersion = version;
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
