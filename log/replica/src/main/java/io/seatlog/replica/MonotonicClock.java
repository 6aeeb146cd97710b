package io.seatlog.replica;

import java.io.FileInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * A monotonic clock that includes suspends of the machine, in microseconds. {@link System#nanoTime} excludes them, and the
 * protocol could not tell a suspend from a step of the wall clock. Linux reports CLOCK_BOOTTIME in /proc/uptime.
 *
 * <p>It never decreases, even if a faulty clock source or hypervisor makes {@link System#nanoTime} step back.
 */
final class MonotonicClock {
    private static final long UPTIME_RESOLUTION = 10_000;
    private static final long CHECK_INTERVAL = 100_000;

    /** A resume advances the wall clock, so a larger change of its offset triggers a check at once. */
    private static final long MAX_WALL_OFFSET_CHANGE = 20_000;

    /** The clock stands still for a backward step up to this size. Compensating the skew between processors would speed it up. */
    private static final long MAX_UNCOMPENSATED_STEP = 20_000;

    /** A larger backward step stops the replica. The libraries' timers read the system's clock, and would stall for as long. */
    private static final long MAX_BACKWARD_STEP = 1_000_000;

    /** @param suspendedMicros includes the compensation of backward steps */
    private record Check(long awakeMicros, long wallOffset, long suspendedMicros) {}

    private final LongSupplier awakeClock;
    private final LongSupplier wallClock;
    private final Path uptimeFile;

    /** The protocol needs positive times that are not reused after a restart. */
    private final long originOffset;

    /** An upper bound of the uptime minus the awake time at the start, so that no suspend is overestimated. */
    private final OptionalLong initialUptimeOffset;

    private final AtomicLong latestMicros = new AtomicLong();

    /** The sum of the backward steps above {@link #MAX_BACKWARD_STEP}. */
    private final AtomicLong largeStepMicros = new AtomicLong();

    /** The highest reading before a step that has not been reported, so that a series of steps counts as one. */
    private long maxAwakeMicros = Long.MIN_VALUE;

    private volatile Check lastCheck;

    /** The time of the last check whose successor some thread has started. */
    private final AtomicLong claimedCheckMicros = new AtomicLong(Long.MIN_VALUE);

    /** @param awakeClock a monotonic clock that stands still during a suspend */
    MonotonicClock(LongSupplier awakeClock, LongSupplier wallClock, Path uptimeFile) {
        this.awakeClock = awakeClock;
        this.wallClock = wallClock;
        this.uptimeFile = uptimeFile;
        // The first read is slow, which would loosen the bound.
        readUptimeMicros(uptimeFile);
        long awakeMicros = awakeClock.getAsLong();
        initialUptimeOffset = readUptimeMicros(uptimeFile).stream()
                .map(uptime -> uptime + UPTIME_RESOLUTION - awakeMicros)
                .findAny();
        originOffset = wallClock.getAsLong() - awakeMicros;
        lastCheck = new Check(awakeMicros, originOffset, 0);
    }

    static MonotonicClock createForSystem() {
        return new MonotonicClock(
                () -> System.nanoTime() / 1000, () -> System.currentTimeMillis() * 1000, Path.of("/proc/uptime"));
    }

    /** Returns {@link #readMicros}, which also passes each large backward step from now on to {@code onLargeStep}, once. */
    LongSupplier createReader(LongConsumer onLargeStep) {
        var reportedMicros = new AtomicLong(largeStepMicros.get());
        return () -> {
            long micros = readMicros();
            long previousMicros = reportedMicros.get();
            long totalMicros = largeStepMicros.get();
            if (totalMicros > previousMicros && reportedMicros.compareAndSet(previousMicros, totalMicros)) {
                onLargeStep.accept(totalMicros - previousMicros);
            }
            return micros;
        };
    }

    /** @throws IllegalStateException after a large backward step since the last reading */
    void checkNoLargeStep() {
        var _ = createReader(stepMicros -> {
                    throw createStepError(stepMicros);
                })
                .getAsLong();
    }

    static IllegalStateException createStepError(long stepMicros) {
        return new IllegalStateException("the system's monotonic clock has stepped back by " + stepMicros / 1000
                + " ms; check the clock source and restart the replica");
    }

    long readMicros() {
        // Both are read before the clock, so that a concurrent call neither looks like a step nor compensates one
        // twice.
        long previousMicros = latestMicros.get();
        Check check = lastCheck;
        long awakeMicros = awakeClock.getAsLong();
        long wallOffset = wallClock.getAsLong() - awakeMicros;
        long micros = originOffset + awakeMicros + check.suspendedMicros;
        if (claimRoutineCheck(check, awakeMicros)
                || Math.abs(wallOffset - check.wallOffset) > MAX_WALL_OFFSET_CHANGE
                || previousMicros - micros > MAX_UNCOMPENSATED_STEP) {
            check = measureSuspendedTime(wallOffset);
            micros = originOffset + check.awakeMicros + check.suspendedMicros;
        }
        return micros > previousMicros ? latestMicros.accumulateAndGet(micros, Math::max) : previousMicros;
    }

    /**
     * Returns true for only one thread, unless its check is overdue. All stages of a replica would otherwise wait for
     * that thread whenever it loses its core during the check.
     */
    private boolean claimRoutineCheck(Check check, long awakeMicros) {
        long ageMicros = awakeMicros - check.awakeMicros;
        return ageMicros >= CHECK_INTERVAL
                && (claimedCheckMicros.getAndSet(check.awakeMicros) != check.awakeMicros
                        || ageMicros >= 2 * CHECK_INTERVAL);
    }

    private synchronized Check measureSuspendedTime(long wallOffset) {
        long previousMicros = latestMicros.get();
        long awakeMicros = awakeClock.getAsLong();
        long suspendedMicros = lastCheck.suspendedMicros;
        long stepMicros = previousMicros - (originOffset + awakeMicros + suspendedMicros);
        if (stepMicros > MAX_UNCOMPENSATED_STEP) {
            suspendedMicros += stepMicros;
            maxAwakeMicros = Math.max(maxAwakeMicros, awakeMicros + stepMicros);
            if (maxAwakeMicros - awakeMicros > MAX_BACKWARD_STEP) {
                largeStepMicros.addAndGet(maxAwakeMicros - awakeMicros);
                maxAwakeMicros = awakeMicros;
            }
        }
        if (initialUptimeOffset.isPresent()) {
            OptionalLong uptime = readUptimeMicros(uptimeFile);
            if (uptime.isPresent()) {
                long uptimeOffset = uptime.getAsLong() - awakeClock.getAsLong();
                suspendedMicros = Math.max(suspendedMicros, uptimeOffset - initialUptimeOffset.getAsLong());
            }
        }
        lastCheck = new Check(awakeMicros, wallOffset, suspendedMicros);
        return lastCheck;
    }

    /** Empty on other systems, and while no file descriptor is free. A stream, unlike a channel, ignores interrupts. */
    private static OptionalLong readUptimeMicros(Path file) {
        try (var input = new FileInputStream(file.toFile())) {
            String seconds = new String(input.readNBytes(64), StandardCharsets.US_ASCII).split(" ", 2)[0];
            return OptionalLong.of(new BigDecimal(seconds).movePointRight(6).longValue());
        } catch (IOException | NumberFormatException _) {
            return OptionalLong.empty();
        }
    }
}
