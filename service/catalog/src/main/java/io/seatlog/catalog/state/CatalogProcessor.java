package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.BatchProcessor;
import io.seatlog.command.Command;
import io.seatlog.command.NewCommands;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes and schedules a batch before the catalog executes it, and collects the results afterwards. */
final class CatalogProcessor implements BatchProcessor {
    static final Failure INVALID = new Failure(CatalogStatus.INVALID);

    private static final int MAX_KEPT_WORDS = 1 << 16;

    private final Catalog catalog;
    private final CatalogKeys keys = new CatalogKeys();
    private final SimpleCommandReader simpleReader = new SimpleCommandReader();
    private final BitSet invalidPositions = new BitSet();
    private LongList words = new LongList(0);
    private @Nullable ScheduledCommands scheduled;

    CatalogProcessor(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Returns null unless the payload is valid, and the command has exactly its keys, which it leaves in {@code keys}. */
    static @Nullable CatalogCommand decodeCommand(Command command, CatalogKeys keys) {
        CatalogCommand decoded;
        try {
            decoded = CommandCodec.readPayload(command.readPayload());
        } catch (IllegalArgumentException _) {
            return null;
        }
        return keys.load(decoded).areKeysOf(command) ? decoded : null;
    }

    static long clampTime(long timeMs) {
        return Math.clamp(timeMs, 0, CatalogLimits.MAX_TIME_MS);
    }

    @Override
    public void prepareCommands(NewCommands commands) {
        ScheduledCommands schedule = catalog.createSchedule(commands.getCount(), words);
        long timestampMs = clampTime(commands.getTimestampMicros() / 1000);
        invalidPositions.clear();
        for (int position = 0; position < commands.getCount(); position++) {
            Command command = commands.moveTo(position);
            long startMs = clampTime(command.getStartMillis(timestampMs));
            if (simpleReader.tryReadCommand(command, keys)) {
                schedule.addSimpleCommand(simpleReader, keys, timestampMs, startMs);
                if (catalog.hasAccessListeners()) {
                    schedule.setLastCommand(CommandCodec.readPayload(command.readPayload()));
                }
                continue;
            }
            CatalogCommand decoded = decodeCommand(command, keys);
            if (decoded == null) {
                invalidPositions.set(position);
            } else {
                schedule.addCommand(decoded, keys, timestampMs, startMs);
            }
        }
        schedule.endWindow();
        scheduled = schedule;
    }

    @Override
    public boolean omitCommands(BitSet positions) {
        // The schedule lacks invalid commands, so its positions would differ.
        if (!invalidPositions.isEmpty()) {
            return false;
        }
        Objects.requireNonNull(scheduled).omitCommands(positions);
        return true;
    }

    @Override
    public void executeCommands(NewCommands commands) {
        catalog.executeSchedule(Objects.requireNonNull(scheduled));
    }

    @Override
    public void encodeResults(NewCommands commands) {
        ScheduledCommands schedule = Objects.requireNonNull(scheduled);

        for (int position = 0; position < commands.getCount(); position++) {
            if (invalidPositions.get(position)) {
                ResultCodec.writeResult(commands.getResultWriter(), INVALID);
            } else {
                schedule.readNextResult().copyRemainingTo(commands.getResultWriter());
            }
            commands.endResult();
        }
        scheduled = null;
        if (words.getArray().length > MAX_KEPT_WORDS) {
            words = new LongList(0);
        }
    }
}
