package io.seatlog.simulator;

import io.seatlog.core.message.Message;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Hashes the events of a simulation, and optionally prints them. */
final class Trace {
    /** The Unix time at which every simulation starts. */
    static final long EPOCH_MICROS = 1_800_000_000_000_000L;

    private static final Pattern TIMESTAMP = Pattern.compile("\\b1(79999|80000)[0-9]{10}\\b");

    private final Scheduler scheduler;
    private final @Nullable Consumer<String> printer;
    private long hash;

    Trace(Scheduler scheduler, @Nullable Consumer<String> printer) {
        this.scheduler = scheduler;
        this.printer = printer;
    }

    /** Rewrites each Unix time in {@code text} as seconds since the start of the simulation. */
    static String shortenTimestamps(String text) {
        return TIMESTAMP.matcher(text).replaceAll(match -> formatSeconds(Long.parseLong(match.group()) - EPOCH_MICROS));
    }

    static String formatSeconds(long micros) {
        return BigDecimal.valueOf(micros, 6).toPlainString();
    }

    boolean isPrinting() {
        return printer != null;
    }

    long getHash() {
        return hash;
    }

    void hashBytes(byte[] bytes) {
        hash = (hash + scheduler.getTime()) * 0x9E3779B97F4A7C15L + Arrays.hashCode(bytes);
    }

    void printEvent(Supplier<String> description) {
        if (printer != null) {
            printer.accept(formatSeconds(scheduler.getTime()) + " " + shortenTimestamps(description.get()));
        }
    }

    void printMessages(Supplier<String> prefix, List<Message> messages) {
        if (printer != null) {
            messages.forEach(message -> printEvent(() -> prefix.get() + " " + message));
        }
    }
}
