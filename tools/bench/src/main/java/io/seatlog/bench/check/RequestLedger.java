package io.seatlog.bench.check;

import io.seatlog.api.Status;
import io.seatlog.bench.workload.ResultHashes;
import io.seatlog.bench.workload.Workload;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogStatus;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.LongStream;

/**
 * Two longs per submission: what its client saw, and what the model computed. Thread-safe.
 *
 * <p>Both words end in a result code: the status number (7 bits) and the low 16 bits of the detail. Above it, a reply
 * word has a flag for "submitted" and the reply time. An execution word has a flag for "reported as expired", a hash
 * of the instance and batch index, and the position in the model's order, which is 0 until the request executes.
 */
public final class RequestLedger {
    /** Indexes from here on belong to the commands of other clients. */
    static final long FIRST_FOREIGN_INDEX = 1L << Workload.INDEX_BITS;

    static final int MAX_FOREIGN_COUNT = 1 << 22;

    static final int CONFLICT_CODE = encodeResult(Status.REQUEST_ID_CONFLICT, 0);

    private static final Status[] CATALOG_STATUSES = Arrays.stream(CatalogStatus.values())
            .map(status -> Status.valueOf(status.name()))
            .toArray(Status[]::new);
    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int PAGE_BITS = Workload.BLOCK_BITS;
    private static final int PAGE_SIZE = 1 << PAGE_BITS;
    private static final int FIRST_CATALOG_STATUS = 64;
    private static final int DETAIL_BITS = 16;
    private static final int RESULT_BITS = DETAIL_BITS + 7;
    private static final long FLAG = 1L << RESULT_BITS;
    private static final int TIME_SHIFT = RESULT_BITS + 1;
    private static final int SITE_SHIFT = RESULT_BITS + 1;
    private static final int POSITION_SHIFT = 33;
    private static final int SITE_MASK = (1 << (POSITION_SHIFT - SITE_SHIFT)) - 1;

    // A page holds its reply words, then its execution words, because different threads write them.
    private final AtomicReferenceArray<long[]> pages =
            new AtomicReferenceArray<>((int) ((FIRST_FOREIGN_INDEX + MAX_FOREIGN_COUNT) >>> PAGE_BITS));

    /** Allocates the pages of {@code indexes} ahead of their first use. */
    public void allocatePages(LongStream indexes) {
        Arrays.stream(indexes.toArray()).parallel().forEach(this::getOrCreatePage);
    }

    /** Call before the request is sent. */
    public void recordSubmission(long index) {
        recordSubmission(index, (char) 0);
    }

    /** Also keeps {@code label} in the place of the detail, until the reply. */
    public void recordSubmission(long index, char label) {
        WORD.setRelease(getOrCreatePage(index), getSlot(index), FLAG | label);
    }

    /** Valid only before {@link #recordReply}. */
    public char getLabel(long index) {
        return (char) getReply(index);
    }

    /** @param offsetMicros the time from the start of the run, read after the reply arrived */
    public void recordReply(long index, Status status, long detail, long offsetMicros) {
        long word = (offsetMicros << TIME_SHIFT) | FLAG | encodeResult(status, detail);
        WORD.setRelease(getOrCreatePage(index), getSlot(index), word);
    }

    long getReply(long index) {
        return readWord(index, 0);
    }

    long getExecution(long index) {
        return readWord(index, PAGE_SIZE);
    }

    /** Callers hold the model's lock, as for {@link #recordConflict} and {@link #recordExpiry}. */
    void recordExecution(long index, int position, int siteHash, int resultCode) {
        long word = ((long) position << POSITION_SHIFT) | ((long) (siteHash & SITE_MASK) << SITE_SHIFT) | resultCode;
        addExecutionBits(index, word);
    }

    /** Replaces the expected result of a submission whose request ID executed with other content. */
    void recordConflict(long index) {
        long execution = getExecution(index);
        WORD.setRelease(
                getOrCreatePage(index),
                PAGE_SIZE + getSlot(index),
                execution - getResultCode(execution) + CONFLICT_CODE);
    }

    void recordExpiry(long index) {
        addExecutionBits(index, FLAG);
    }

    private void addExecutionBits(long index, long bits) {
        long[] page = getOrCreatePage(index);
        int slot = PAGE_SIZE + getSlot(index);
        WORD.setRelease(page, slot, page[slot] | bits);
    }

    /** Returns the indexes of all submissions, in parallel. */
    LongStream streamSubmissions() {
        return LongStream.range(0, FIRST_FOREIGN_INDEX >>> PAGE_BITS)
                .filter(page -> pages.get((int) page) != null)
                .boxed()
                .toList()
                .parallelStream()
                .flatMapToLong(page -> LongStream.range(page << PAGE_BITS, (page + 1) << PAGE_BITS))
                .filter(index -> isSubmitted(getReply(index)));
    }

    static int encodeResult(Status status, long detail) {
        return (status.getNumber() << DETAIL_BITS) | (int) (detail & ((1 << DETAIL_BITS) - 1));
    }

    static int encodeResult(CatalogResult result) {
        return encodeResult(CATALOG_STATUSES[result.status().ordinal()], ResultHashes.hashResult(result));
    }

    static int getResultCode(long word) {
        return (int) (word & (FLAG - 1));
    }

    /** Returns STATUS_UNSPECIFIED if the word has no result yet. */
    static Status getStatus(long word) {
        return Status.forNumber(getResultCode(word) >>> DETAIL_BITS);
    }

    /** Returns true if the reply is a result of the state machine. */
    static boolean isAcknowledged(long reply) {
        int statusNumber = getResultCode(reply) >>> DETAIL_BITS;
        return (statusNumber >= Status.OK_VALUE && statusNumber <= Status.NOT_PURCHASED_VALUE)
                || statusNumber >= FIRST_CATALOG_STATUS;
    }

    static String describeResult(long word) {
        return getStatus(word) + " (detail mod 65536 = " + (word & ((1 << DETAIL_BITS) - 1)) + ")";
    }

    static boolean isSubmitted(long reply) {
        return (reply & FLAG) != 0;
    }

    static long getReplyOffsetMicros(long reply) {
        return reply >>> TIME_SHIFT;
    }

    static boolean isExpired(long execution) {
        return (execution & FLAG) != 0;
    }

    static int getPosition(long execution) {
        return (int) (execution >>> POSITION_SHIFT);
    }

    static boolean hasSite(long execution, int siteHash) {
        return (((execution >>> SITE_SHIFT) ^ siteHash) & SITE_MASK) == 0;
    }

    private long readWord(long index, int slotOffset) {
        long[] page = pages.getAcquire((int) (index >>> PAGE_BITS));
        return page == null ? 0 : (long) WORD.getAcquire(page, slotOffset + getSlot(index));
    }

    private long[] getOrCreatePage(long index) {
        int pageIndex = (int) (index >>> PAGE_BITS);
        if (pages.getAcquire(pageIndex) == null) {
            pages.compareAndSet(pageIndex, null, new long[2 * PAGE_SIZE]);
        }
        return pages.getAcquire(pageIndex);
    }

    private static int getSlot(long index) {
        return (int) index & (PAGE_SIZE - 1);
    }
}
