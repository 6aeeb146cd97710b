package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.BatchProcessor;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.CorruptedStateException;
import io.seatlog.command.Epoch;
import io.seatlog.command.IncrementalStateMachine;
import io.seatlog.command.RecordChunks;
import io.seatlog.command.RecordTable;
import io.seatlog.seats.SeatInventory;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state machine that a server runs: the numbered seats and the catalog, whose keys are disjoint. */
public final class Inventory implements IncrementalStateMachine {
    /** The name of the catalog's capacity in {@link Epoch#capacity}. */
    public static final String CAPACITY_KEY = "catalog_seats";

    private final SeatInventory seats;
    private final Catalog catalog;
    private final List<RecordTable> tables;
    private final long configuredCapacity;
    private @Nullable Function<Command, byte[]> resultSource;
    private ObjIntConsumer<Runnable> restoreRunner = (restore, _) -> restore.run();

    public Inventory(int seatCount, long catalogSeats) {
        seats = new SeatInventory(seatCount);
        catalog = new Catalog(catalogSeats);
        tables = Stream.concat(seats.getRecordTables().stream(), catalog.getRecordTables().stream())
                .toList();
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

    /** @param runner receives each restore with its number of chunks, and returns once that has ended */
    public void setRestoreRunner(ObjIntConsumer<Runnable> runner) {
        restoreRunner = runner;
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

    /** Makes {@link #execute} replay each command with the result from {@code source}. It must precede {@link #createBatchProcessor}. */
    public void setResultSource(Function<Command, byte[]> source) {
        resultSource = source;
    }

    @Override
    public void execute(Command command, long timestampMicros, ByteWriter result) {
        if (resultSource != null) {
            byte[] recordedResult = resultSource.apply(command);
            replayChange(command, ByteReader.wrap(recordedResult));
            result.writeBytes(recordedResult, 0, recordedResult.length);
        } else if (isForCatalog(command)) {
            catalog.execute(command, timestampMicros, result);
        } else {
            seats.execute(command, timestampMicros, result);
        }
    }

    @Override
    public void startEpoch(Epoch epoch) {
        seats.startEpoch(epoch);
        catalog.setClusterVersion(epoch.clusterVersion());
        catalog.setEpochStartMs(epoch.startMicros() / 1000);
        long capacitySeats = epoch.capacity().getOrDefault(CAPACITY_KEY, configuredCapacity);
        catalog.setCapacity(capacitySeats);
        catalog.growTables(capacitySeats);
    }

    @Override
    public void onWatermarkAdvanced(long watermarkMicros) {
        catalog.onWatermarkAdvanced(watermarkMicros);
    }

    @Override
    public BatchProcessor createBatchProcessor() {
        return resultSource != null
                ? IncrementalStateMachine.super.createBatchProcessor()
                : new InventoryProcessor(seats.createBatchProcessor(), catalog.createBatchProcessor());
    }

    static boolean isForCatalog(Command command) {
        return command.getKeyCount() > 0 && command.getKey(0) < 0 && CommandCodec.isCatalogCommand(command);
    }

    /** Makes every hold expire {@code millis} earlier. Only for a copy that is outside any cluster. */
    public void rewindExpiries(long millis) {
        seats.rewindExpiries(millis);
        catalog.rewindTime(millis);
    }

    @Override
    public List<RecordTable> getRecordTables() {
        return tables;
    }

    @Override
    public void finishRestore() {
        seats.finishRestore();
        catalog.finishRestore();
    }

    /** The snapshots of the releases up to 0.4.0 have only seats. */
    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        if (RecordChunks.hasRecordFormat(parts)) {
            restoreRunner.accept(() -> IncrementalStateMachine.super.restoreSnapshot(parts), parts.size());
        } else {
            seats.restoreSnapshot(parts);
            catalog.restoreSnapshot(List.of());
        }
    }

    /** Also the size of a typical cart's result. The server reserves {@link ResultCodec#computeMaxResultBytes} in addition. */
    @Override
    public int getMaxResultBytes() {
        return seats.getMaxResultBytes();
    }

    /** Returns the heap that the numbered seats and the catalog take now. Any thread may call this. */
    public long getAllocatedBytes() {
        return seats.getMaxStateBytes().orElseThrow() + catalog.getSize().getAllocatedBytes();
    }

    @Override
    public long getExcessBytes() {
        return catalog.getExcessBytes();
    }

    @Override
    public long computeMaxExcessBytes(Map<String, Long> capacity) {
        long reservedBytes = Catalog.computeReservedBytes(capacity.getOrDefault(CAPACITY_KEY, configuredCapacity));
        return Math.max(0, catalog.getSize().getTotalBytes() - reservedBytes);
    }

    @Override
    public OptionalLong getMaxStateBytes() {
        return OptionalLong.of(seats.getMaxStateBytes().orElseThrow()
                + catalog.getMaxStateBytes().orElseThrow());
    }

    @Override
    public OptionalLong computeMaxStateBytes(Map<String, Long> capacity) {
        return OptionalLong.of(seats.computeMaxStateBytes(capacity).orElseThrow()
                + Catalog.computeReservedBytes(capacity.getOrDefault(CAPACITY_KEY, configuredCapacity)));
    }
}
