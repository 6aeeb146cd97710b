package io.seatlog.server.feed;

import io.seatlog.api.ExpiryNotice;
import io.seatlog.feed.BlockReader;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.MissingChangesException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows the feed from one TTL before a cursor, and derives the notices of expired holds after it. It keeps the latest ones,
 * so consumers at nearby cursors share it. Thread-safe.
 */
final class ExpiryTracker {
    private static final int MAX_STEPS_PER_READ = 16;
    private static final int NOTICES_PER_STEP = 500;
    private static final long MAX_KEPT_BYTES = 2 << 20;
    private static final long HEAP_BYTES_PER_ENCODED_BYTE = 4;

    /** @param notices by rank, all those after a cursor through {@code throughMicros} */
    record Notices(long throughMicros, List<ExpiryNotice> notices) {}

    /** How long before its notice a hold can have been placed or extended. */
    private final long replayMicros;

    private final ChangeFeed feed;
    private final OpenHolds holds = new OpenHolds();
    private final Deque<Notices> steps = new ArrayDeque<>();
    private long keptBytes;
    private long appliedMicros;
    private volatile long noticedMicros;
    private volatile long minCursorMicros;
    private volatile long byteCount;

    ExpiryTracker(ChangeFeed feed, long cursorMicros, long replayMicros) {
        this.feed = feed;
        this.replayMicros = replayMicros;
        minCursorMicros = cursorMicros;
        appliedMicros = Math.max(0, cursorMicros - replayMicros);
        noticedMicros = appliedMicros;
    }

    /** Whether it can provide these notices with no more work than a new tracker. */
    boolean canServe(long cursorMicros, long requestedReplayMicros) {
        return requestedReplayMicros <= replayMicros
                && minCursorMicros <= cursorMicros
                && noticedMicros >= cursorMicros - requestedReplayMicros;
    }

    long getNoticedMicros() {
        return noticedMicros;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns null if it must be called again, or no longer {@link #canServe} the cursor. At the head, the range is empty. */
    synchronized @Nullable Notices readNotices(long cursorMicros) throws MissingChangesException {
        if (cursorMicros < minCursorMicros) {
            return null;
        }
        for (int count = 0; noticedMicros <= cursorMicros; count++) {
            if (count == MAX_STEPS_PER_READ) {
                return null;
            }
            long finalMicros = findFinalMicros();
            if (noticedMicros < finalMicros) {
                takeNotices(cursorMicros, finalMicros);
            } else if (!applyNextBlock()) {
                return new Notices(cursorMicros, List.of());
            }
        }
        return selectNotices(cursorMicros);
    }

    /** Returns false at the head of the feed. */
    private boolean applyNextBlock() throws MissingChangesException {
        ChangeBlock block = feed.readChanges(appliedMicros).block();
        for (var reader = new BlockReader(block); reader.moveToNext(); ) {
            if (reader.isSuccessful()) {
                holds.applyChange(reader);
            }
        }
        appliedMicros = block.throughMicros();
        byteCount = holds.countBytes() + keptBytes;
        return appliedMicros > block.afterMicros();
    }

    /** Returns the rank through which no later change can withdraw a notice: each change before those expiries is applied. */
    private long findFinalMicros() {
        long completeMicros = feed.getCompleteTimes().findCompleteMicros(appliedMicros);
        return Math.min(appliedMicros, completeMicros + OpenHolds.NOTICE_DELAY_MILLIS * 1000);
    }

    private void takeNotices(long cursorMicros, long finalMicros) {
        List<ExpiryNotice> notices = new ArrayList<>();
        long rankMicros = noticedMicros;
        while (holds.getNextNoticeRank() <= (notices.size() < NOTICES_PER_STEP ? finalMicros : rankMicros)) {
            rankMicros = Math.max(rankMicros, holds.getNextNoticeRank());
            notices.add(holds.removeNextHold());
        }
        noticedMicros = notices.size() < NOTICES_PER_STEP ? finalMicros : rankMicros;
        while (!steps.isEmpty()
                && keptBytes > MAX_KEPT_BYTES
                && steps.getFirst().throughMicros() <= cursorMicros) {
            Notices oldest = steps.removeFirst();
            keptBytes -= countBytes(oldest.notices());
            minCursorMicros = Math.max(minCursorMicros, oldest.throughMicros());
        }
        if (!notices.isEmpty()) {
            steps.add(new Notices(noticedMicros, notices));
            keptBytes += countBytes(notices);
        }
        byteCount = holds.countBytes() + keptBytes;
    }

    private static long countBytes(List<ExpiryNotice> notices) {
        return HEAP_BYTES_PER_ENCODED_BYTE
                * notices.stream().mapToLong(ExpiryNotice::getSerializedSize).sum();
    }

    private Notices selectNotices(long cursorMicros) {
        Notices next = new Notices(noticedMicros, List.of());
        for (Notices step : steps.reversed()) {
            if (step.throughMicros() <= cursorMicros) {
                break;
            }
            next = step;
        }
        return new Notices(
                next.throughMicros(),
                next.notices().stream()
                        .filter(notice -> OpenHolds.computeNoticeRank(notice.getExpiresAtMs()) > cursorMicros)
                        .toList());
    }
}
