package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.CorruptedStateException;
import io.seatlog.command.Epoch;
import io.seatlog.command.PartVerifier;
import io.seatlog.command.StateMachine;
import io.seatlog.seats.SeatInventory;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state machine that a server runs: the numbered seats and the catalog, whose keys are disjoint.
 *
 * <p>While the catalog is empty, a snapshot is that of the seats. Otherwise a header with the number of the seats' parts
 * precedes them, and the catalog's parts follow.
 */
public final class Inventory implements StateMachine {
    /** The name of the catalog's capacity in {@link Epoch#capacity}. */
    public static final String CAPACITY_KEY = "catalog_seats";

    private static final int HEADER_TAG = 'C';

    private final SeatInventory seats;
    private final Catalog catalog;
    private final long configuredCapacity;
    private @Nullable Function<Command, byte[]> resultSource;

    public Inventory(int seatCount, long catalogSeats) {
        seats = new SeatInventory(seatCount);
        catalog = new Catalog(catalogSeats);
        configuredCapacity = catalogSeats;
    }

    public SeatInventory getSeats() {
        return seats;
    }

    /** Sets what a stale read on another thread calls when it finds damaged memory, before it throws. */
    public void setCorruptionHandler(Consumer<? super CorruptedStateException> handler) {
        seats.setCorruptionHandler(handler::accept);
        catalog.setCorruptionHandler(handler);
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Applies a command that has succeeded on a replica with {@code result}. A catalog command needs no keys. */
    public void replayChange(Command command, ByteReader result) {
        if (CommandCodec.isCatalogCommand(command)) {
            catalog.replayChange(CommandCodec.readPayload(command.readPayload()), (CatalogResult.Success)
                    ResultCodec.readResult(result));
        } else {
            seats.replayChange(command, result);
        }
    }

    /** Makes {@link #execute} replay each command with the result from {@code source}. */
    public void setResultSource(Function<Command, byte[]> source) {
        resultSource = source;
    }

    @Override
    public void execute(Command command, long timestampMicros, ByteWriter result) {
        if (resultSource != null) {
            byte[] recordedResult = resultSource.apply(command);
            replayChange(command, ByteReader.wrap(recordedResult));
            result.writeBytes(recordedResult, 0, recordedResult.length);
        } else if (command.getKeyCount() > 0 && command.getKey(0) < 0 && CommandCodec.isCatalogCommand(command)) {
            catalog.execute(command, timestampMicros, result);
        } else {
            seats.execute(command, timestampMicros, result);
        }
    }

    @Override
    public void startEpoch(Epoch epoch) {
        catalog.setCapacity(epoch.capacity().getOrDefault(CAPACITY_KEY, configuredCapacity));
    }

    @Override
    public void onWatermarkAdvanced(long watermarkMicros) {
        catalog.onWatermarkAdvanced(watermarkMicros);
    }

    @Override
    public void prefetchKeys(long[] keys, int keyCount) {
        seats.prefetchKeys(keys, keyCount);
        catalog.prefetchKeys(keys, keyCount);
    }

    /** Makes every hold expire {@code millis} earlier. Only for a copy that is outside any cluster. */
    public void rewindExpiries(long millis) {
        seats.rewindExpiries(millis);
        catalog.rewindTime(millis);
    }

    @Override
    public List<byte[]> captureSnapshot() {
        List<byte[]> seatParts = seats.captureSnapshot();
        if (catalog.getTotals().eventCount() == 0) {
            return seatParts;
        }
        var header = new ByteWriter(16);
        header.writeByte(HEADER_TAG);
        header.writeVarint(seatParts.size());
        List<byte[]> parts = new ArrayList<>(List.of(header.toByteArray()));
        parts.addAll(seatParts);
        parts.addAll(catalog.captureSnapshot());
        catalog.discardChanges();
        return parts;
    }

    private static int findSeatsStart(List<byte[]> parts) {
        return !parts.isEmpty() && parts.getFirst().length > 0 && parts.getFirst()[0] == HEADER_TAG ? 1 : 0;
    }

    private static int findSeatsEnd(List<byte[]> parts) {
        return findSeatsStart(parts) == 0
                ? parts.size()
                : 1
                        + (int) new ByteReader()
                                .reset(parts.getFirst(), 1, parts.getFirst().length)
                                .readVarint();
    }

    @Override
    public PartVerifier createSnapshotVerifier(List<byte[]> parts) {
        int start = findSeatsStart(parts);
        int end = findSeatsEnd(parts);
        PartVerifier seatVerifier = seats.createSnapshotVerifier(parts.subList(start, end));
        return partIndex -> {
            if (partIndex >= start && partIndex < end) {
                seatVerifier.verifyPart(partIndex - start);
            }
        };
    }

    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        int seatsEnd = findSeatsEnd(parts);
        seats.restoreSnapshot(parts.subList(findSeatsStart(parts), seatsEnd));
        catalog.restoreSnapshot(parts.subList(seatsEnd, parts.size()));
    }

    @Override
    public int getMaxResultBytes() {
        return seats.getMaxResultBytes();
    }

    @Override
    public OptionalLong getMaxStateBytes() {
        return OptionalLong.of(seats.getMaxStateBytes().orElseThrow()
                + catalog.getMaxStateBytes().orElseThrow());
    }

    @Override
    public int getMaxSnapshotPartBytes() {
        return seats.getMaxSnapshotPartBytes();
    }
}
