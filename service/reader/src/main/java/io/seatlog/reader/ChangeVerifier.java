package io.seatlog.reader;

import io.seatlog.feed.ChangeBlock;
import io.seatlog.server.readers.ChangeDigest;
import io.seatlog.server.readers.ReadersService;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Compares the changes that a reader has applied with the voters' digests, range by range. A range is confirmed once a quorum
 * has the same changes. See journal/reader-verification.md. Thread-safe.
 */
final class ChangeVerifier {
    /** Ranges end at multiples of this, so that a voter hashes each once for all readers. */
    static final long RANGE_MICROS = 250_000;

    /** The reader applies nothing beyond this many unconfirmed ranges, which are 4 s. */
    static final int MAX_UNCONFIRMED_RANGES = 16;

    private static final Duration MAX_DISPUTE_DURATION = Duration.ofSeconds(10);

    /** The ranges about which to ask one voter. */
    record Query(List<AppliedRange> ranges) {
        List<Long> listBoundsMicros() {
            List<Long> bounds = new ArrayList<>();
            ranges.stream().limit(1).forEach(range -> bounds.add(range.afterMicros));
            ranges.forEach(range -> bounds.add(range.throughMicros));
            return bounds;
        }
    }

    private static final class AppliedRange {
        final long afterMicros;
        final long throughMicros;
        final long digest;
        final Set<String> agreeingVoters = new HashSet<>();
        final Set<String> differingVoters = new HashSet<>();

        AppliedRange(long afterMicros, long throughMicros, long digest) {
            this.afterMicros = afterMicros;
            this.throughMicros = throughMicros;
            this.digest = digest;
        }
    }

    private final Supplier<Voters> voters;
    private final Consumer<ChangeBlock> confirmedBlockSink;
    private final Consumer<Boolean> disputeListener;
    private final LongSupplier readNanos;
    private final Queue<AppliedRange> unconfirmedRanges = new ArrayDeque<>();
    private final Queue<ChangeBlock> unconfirmedBlocks = new ArrayDeque<>();
    private long openRangeAfterMicros;
    private long openRangeDigest;
    private boolean isOutvoted;
    private boolean isDisputed;
    private long disputeStartNanos;

    /** Both callbacks run under this object's lock. The second gets whether the state must not be served. */
    ChangeVerifier(
            Supplier<Voters> voters,
            Consumer<ChangeBlock> confirmedBlockSink,
            Consumer<Boolean> disputeListener,
            LongSupplier readNanos) {
        this.readNanos = readNanos;
        this.voters = voters;
        this.confirmedBlockSink = confirmedBlockSink;
        this.disputeListener = disputeListener;
    }

    /** Forgets the unconfirmed changes, for a state that continues after {@code cursorMicros}. */
    synchronized void restartAfter(long cursorMicros) {
        unconfirmedRanges.clear();
        unconfirmedBlocks.clear();
        openRangeAfterMicros = cursorMicros;
        openRangeDigest = 0;
        updateVerdict();
    }

    /** Takes a block after it was applied, so that the digest also covers damage to it in this process. */
    void addBlock(ChangeBlock block) {
        long boundMicros = Math.max(block.afterMicros(), block.throughMicros() / RANGE_MICROS * RANGE_MICROS);
        long firstDigest = ChangeDigest.computeDigest(block, block.afterMicros(), boundMicros);
        long secondDigest = ChangeDigest.computeDigest(block, boundMicros, block.throughMicros());
        synchronized (this) {
            unconfirmedBlocks.add(block);
            if (boundMicros > block.afterMicros()) {
                unconfirmedRanges.add(
                        new AppliedRange(openRangeAfterMicros, boundMicros, openRangeDigest + firstDigest));
                openRangeAfterMicros = boundMicros;
                openRangeDigest = 0;
                notifyAll();
            }
            openRangeDigest += secondDigest;
        }
    }

    /** Whether no quorum can confirm these changes, or a dispute lasts so long that a new backup is the faster remedy. */
    synchronized boolean needsReload() {
        return isOutvoted || (isDisputed && readNanos.getAsLong() - disputeStartNanos > MAX_DISPUTE_DURATION.toNanos());
    }

    /** Returns whether the reader may apply another block. It does not wait for a state that is outvoted. */
    synchronized boolean awaitCapacity(Duration timeout) throws InterruptedException {
        waitUntil(() -> unconfirmedRanges.size() < MAX_UNCONFIRMED_RANGES || isOutvoted, timeout);
        return unconfirmedRanges.size() < MAX_UNCONFIRMED_RANGES;
    }

    /** Returns the unconfirmed ranges that {@code voter} has not reported, or none after {@code timeout}. */
    synchronized Query awaitQuery(String voter, Duration timeout) throws InterruptedException {
        waitUntil(() -> !listUnreportedRanges(voter).isEmpty(), timeout);
        return new Query(listUnreportedRanges(voter));
    }

    private List<AppliedRange> listUnreportedRanges(String voter) {
        return unconfirmedRanges.stream()
                .dropWhile(range -> range.agreeingVoters.contains(voter) || range.differingVoters.contains(voter))
                .limit(ReadersService.MAX_RANGE_COUNT)
                .toList();
    }

    private void waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean() && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
    }

    /** @param digests of the first ranges of {@code query} */
    synchronized void addDigests(String voter, Query query, List<Long> digests) {
        for (int index = 0; index < digests.size(); index++) {
            AppliedRange range = query.ranges.get(index);
            (range.digest == digests.get(index) ? range.agreeingVoters : range.differingVoters).add(voter);
        }
        updateVerdict();
    }

    /** Records that {@code voter} will never have the first range of {@code query}. */
    synchronized void addExpiry(String voter, Query query) {
        query.ranges.getFirst().differingVoters.add(voter);
        updateVerdict();
    }

    private void updateVerdict() {
        Voters current = voters.get();
        while (!unconfirmedRanges.isEmpty()
                && current.countMembers(unconfirmedRanges.element().agreeingVoters) >= current.getQuorumSize()) {
            long confirmedMicros = unconfirmedRanges.remove().throughMicros;
            while (!unconfirmedBlocks.isEmpty() && unconfirmedBlocks.element().throughMicros() <= confirmedMicros) {
                confirmedBlockSink.accept(unconfirmedBlocks.remove());
            }
        }
        long differingCount = unconfirmedRanges.stream()
                .mapToLong(range -> current.countMembers(range.differingVoters))
                .max()
                .orElse(0);
        isOutvoted = differingCount > current.maxFailures();
        disputeStartNanos = isDisputed ? disputeStartNanos : readNanos.getAsLong();
        isDisputed = differingCount > 0;
        disputeListener.accept(isDisputed);
        notifyAll();
    }
}
