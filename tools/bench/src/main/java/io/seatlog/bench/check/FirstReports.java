package io.seatlog.bench.check;

import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.api.history.ExecutedInstance;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CountDownLatch;

/**
 * The first report of each recent instance. Most replicas report the same bytes, which then need no second decoding and
 * comparison with the model. See journal/history-checker.md. Thread-safe.
 */
final class FirstReports {
    private static final long MAX_RETAINED_BYTES =
            Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 128);
    private static final int OVERHEAD_BYTES = 400;

    /** After this time, a history decodes its own report. */
    private static final Duration REPLAY_TIMEOUT = Duration.ofMillis(100);

    /** Consecutive positions in the model's order. */
    record Positions(int first, int count) {
        static final Positions NONE = new Positions(0, 0);
    }

    static final class Report {
        private final ExecutedInstance event;
        private final CountDownLatch replayed = new CountDownLatch(1);
        private volatile Positions positions = Positions.NONE;
        private int remainingHistoryCount;

        private Report(ExecutedInstance event, int remainingHistoryCount) {
            this.event = event;
            this.remainingHistoryCount = remainingHistoryCount;
        }

        /** @param newPositions {@link Positions#NONE} unless this report has added all its entries to the model */
        void setPositions(Positions newPositions) {
            positions = newPositions;
            replayed.countDown();
        }

        Positions awaitPositions() {
            var _ = Uninterruptibles.awaitUninterruptibly(replayed, REPLAY_TIMEOUT);
            return positions;
        }

        boolean hasContent(ExecutedInstance other) {
            // Unlike ByteString, ByteBuffer compares with vector instructions.
            return event.getCommandCount() == other.getCommandCount()
                    && event.getMaxLagMs() == other.getMaxLagMs()
                    && event.getBatch()
                            .asReadOnlyByteBuffer()
                            .equals(other.getBatch().asReadOnlyByteBuffer())
                    && event.getResults()
                            .asReadOnlyByteBuffer()
                            .equals(other.getResults().asReadOnlyByteBuffer());
        }

        private long countBytes() {
            return OVERHEAD_BYTES
                    + (long) event.getBatch().size()
                    + event.getResults().size();
        }
    }

    record Match(Report report, boolean isFirst) {}

    private record InstanceId(int coordinator, long timestampMicros) {}

    private final int historyCount;
    private final SequencedMap<InstanceId, Report> reports = new LinkedHashMap<>();
    private long retainedBytes;

    FirstReports(int historyCount) {
        this.historyCount = historyCount;
    }

    /** Returns the first report of the instance. If that is this one, the caller must set its positions. */
    synchronized Match addReport(ExecutedInstance event) {
        var id = new InstanceId(event.getCoordinator(), event.getTimestampMicros());
        Report report = reports.get(id);
        boolean isFirst = report == null;
        if (report == null) {
            report = new Report(event, historyCount);
            reports.put(id, report);
            retainedBytes += report.countBytes();
        }
        if (--report.remainingHistoryCount == 0) {
            reports.remove(id);
            retainedBytes -= report.countBytes();
        }
        while (retainedBytes > MAX_RETAINED_BYTES) {
            retainedBytes -= reports.pollFirstEntry().getValue().countBytes();
        }
        return new Match(report, isFirst);
    }
}
