package io.seatlog.server.connection;

import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Measures for how long a client has read nothing of its pending output. Thread-safe. */
final class StallDetector {
    private static final long SAMPLE_INTERVAL_MILLIS = 200;

    final ResponseStream stream;

    private final Future<?> samplingTask;
    private long lastProgress = ResponseStream.DRAINED;
    // It counts samples, so that a pause of this process is not attributed to the client.
    private int unchangedSampleCount;
    private volatile long stallMillis;

    StallDetector(ResponseStream stream) {
        this.stream = stream;
        samplingTask = stream.connection()
                .channel
                .eventLoop()
                .scheduleWithFixedDelay(
                        this::sampleProgress, SAMPLE_INTERVAL_MILLIS, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void sampleProgress() {
        long progress = stream.progress().getAsLong();
        unchangedSampleCount =
                progress == lastProgress && progress != ResponseStream.DRAINED ? unchangedSampleCount + 1 : 0;
        lastProgress = progress;
        stallMillis = unchangedSampleCount * SAMPLE_INTERVAL_MILLIS;
    }

    long getStallMillis() {
        return stallMillis;
    }

    void stopSampling() {
        samplingTask.cancel(false);
    }
}
