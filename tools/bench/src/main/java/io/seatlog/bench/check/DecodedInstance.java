package io.seatlog.bench.check;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.api.history.ExecutedInstance;
import io.seatlog.bench.workload.Hashes;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.SeatRequest;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.Command;
import io.seatlog.command.Outcome;
import io.seatlog.seats.SeatPayload;
import io.seatlog.seats.SeatResult;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** A reusable decoder of {@link ExecutedInstance}. An entry is one executed command. Not thread-safe. */
final class DecodedInstance {
    static final long NOT_REPLAYED = Long.MIN_VALUE;

    private static final Outcome[] OUTCOMES = Outcome.values();

    /** Set once the model has the instance's commands. */
    @Nullable
    Segment segment;

    /** The first report of the instance, if that is this one or has the same content. */
    FirstReports.@Nullable Match match;

    /** Set instead of decoding, if an equal report has added all its entries to the model. */
    FirstReports.Positions positions = FirstReports.Positions.NONE;

    ExecutedInstance event = ExecutedInstance.getDefaultInstance();

    private final BatchReader batch = new BatchReader();
    private final ByteReader resultsReader = new ByteReader();
    private final ByteReader resultReader = new ByteReader();
    private final SeatPayload payload = new SeatPayload();
    private final SeatResult result = new SeatResult();
    private boolean isLoaded;
    private int coordinator;
    private long timestampMicros;
    private int entryCount;
    private int[] commandIndexes = {};
    private int[] resultCodes = {};
    private byte[] outcomes = {};
    private long[] ledgerIndexes = {};
    private long[] predecessorMillis = {};
    private @Nullable CatalogCommand[] catalogCommands = {};

    /**
     * @param findLedgerIndex takes the high and the low half of a request ID
     * @throws IllegalArgumentException if the instance is malformed
     */
    void load(ExecutedInstance instance, LongBinaryOperator findLedgerIndex) {
        coordinator = instance.getCoordinator();
        timestampMicros = instance.getTimestampMicros();
        int commandCount = instance.getCommandCount();
        batch.load(new Batch(instance.getBatch().toByteArray(), commandCount).withMaxLagMillis(instance.getMaxLagMs()));
        if (commandIndexes.length < commandCount) {
            commandIndexes = Arrays.copyOf(commandIndexes, 2 * commandCount);
            resultCodes = Arrays.copyOf(resultCodes, 2 * commandCount);
            outcomes = Arrays.copyOf(outcomes, 2 * commandCount);
            ledgerIndexes = Arrays.copyOf(ledgerIndexes, 2 * commandCount);
            predecessorMillis = new long[2 * commandCount];
            catalogCommands = new CatalogCommand[2 * commandCount];
        }
        byte[] results = instance.getResults().toByteArray();
        resultsReader.reset(results, 0, results.length);
        for (entryCount = 0; resultsReader.getRemaining() > 0; entryCount++) {
            long commandIndex = resultsReader.readVarint();
            if (commandIndex < 0 || commandIndex >= commandCount || entryCount == commandCount) {
                throw new IllegalArgumentException(
                        "result " + entryCount + " has index " + commandIndex + " of " + commandCount + " commands");
            }
            predecessorMillis[entryCount] = NOT_REPLAYED;
            commandIndexes[entryCount] = (int) commandIndex;
            outcomes[entryCount] = (byte) resultsReader.readByte();
            int start = resultsReader.skipBytes(resultsReader.readCount());
            int end = resultsReader.getPosition();
            Command command = getCommand(entryCount);
            resultReader.reset(results, start, end);
            Outcome outcome = getOutcome(entryCount);
            boolean isCatalogCommand = CommandCodec.isCatalogCommand(command);
            catalogCommands[entryCount] = isCatalogCommand ? decodeCatalogCommand(command) : null;
            if (outcome != Outcome.EXECUTED && outcome != Outcome.DUPLICATE) {
                resultCodes[entryCount] = 0;
            } else if (isCatalogCommand) {
                resultCodes[entryCount] = RequestLedger.encodeResult(ResultCodec.readResult(resultReader));
            } else {
                resultCodes[entryCount] = decodeResult(resultReader);
            }
            ledgerIndexes[entryCount] =
                    findLedgerIndex.applyAsLong(command.getRequestIdHigh(), command.getRequestIdLow());
        }
        // The serial step would otherwise decode them.
        var _ = batch.getAllKeys();
        isLoaded = true;
    }

    void clear() {
        isLoaded = false;
        segment = null;
        match = null;
        positions = FirstReports.Positions.NONE;
    }

    boolean isLoaded() {
        return isLoaded;
    }

    boolean isOwnRequest(int entry) {
        return ledgerIndexes[entry] < RequestLedger.FIRST_FOREIGN_INDEX;
    }

    private int decodeResult(ByteReader bytes) {
        Status status = switch (result.decode(bytes).getStatus()) {
            case OK -> Status.OK;
            case SEAT_UNAVAILABLE -> Status.SEAT_UNAVAILABLE;
            case NOT_HELD -> Status.NOT_HELD;
            case ALREADY_PURCHASED -> Status.ALREADY_PURCHASED;
            case NOT_PURCHASED -> Status.NOT_PURCHASED;
            case INVALID -> Status.INVALID;
        };
        int failedSeat = result.getFailedSeat();
        return RequestLedger.encodeResult(status, failedSeat >= 0 ? failedSeat : result.getExpiresAtMillis());
    }

    long getTimestampMicros() {
        return timestampMicros;
    }

    BatchReader getBatch() {
        return batch;
    }

    int getEntryCount() {
        return entryCount;
    }

    Command getCommand(int entry) {
        return batch.moveTo(commandIndexes[entry]);
    }

    Outcome getOutcome(int entry) {
        return OUTCOMES[outcomes[entry]];
    }

    int getResultCode(int entry) {
        return resultCodes[entry];
    }

    long getLedgerIndex(int entry) {
        return ledgerIndexes[entry];
    }

    /**
     * Returns the latest submission time of the entry's predecessors, from the start of the run, if this object has
     * added the entry to the model as a command of the run. Otherwise returns {@link #NOT_REPLAYED}.
     */
    long getPredecessorMillis(int entry) {
        return predecessorMillis[entry];
    }

    void setPredecessorMillis(int entry, long offsetMillis) {
        predecessorMillis[entry] = offsetMillis;
    }

    /** Returns a hash that distinguishes the attempts of one request. */
    int computeSiteHash(int entry) {
        return (int) Hashes.mixBits((timestampMicros << 4) + coordinator + ((long) commandIndexes[entry] << 44));
    }

    /** Returns false if the entry is not a valid seat command. */
    boolean loadRequest(int entry, int seatCount, SeatRequest request) {
        Command command = getCommand(entry);
        request.seatCount = Math.min(command.getKeyCount(), SeatRequest.MAX_SEAT_COUNT);
        boolean isValid = request.seatCount > 0 && request.seatCount == command.getKeyCount();
        for (int index = 0; index < request.seatCount; index++) {
            long key = command.getKey(index);
            isValid &= key >= 0 && key < seatCount;
            request.seats[index] = (int) key;
        }
        if (!isValid || !payload.decode(command.readPayload())) {
            return false;
        }
        request.operation = switch (payload.getOperation()) {
            case HOLD -> Operation.HOLD;
            case RELEASE -> Operation.RELEASE;
            case PURCHASE -> Operation.PURCHASE;
            case EXTEND -> Operation.EXTEND;
            case REFUND -> Operation.REFUND;
            case READ -> SeatModel.READ;
        };
        request.owner = payload.getOwner();
        request.ttlMillis = payload.getTtlMillis();
        return true;
    }

    /** Returns null unless the entry is a valid catalog command. */
    @Nullable
    CatalogCommand getCatalogCommand(int entry) {
        return catalogCommands[entry];
    }

    private static @Nullable CatalogCommand decodeCatalogCommand(Command command) {
        try {
            return CommandCodec.readPayload(command.readPayload());
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    String describeEntry(int entry) {
        Command command = getCommand(entry);
        return "request %s (coordinator %d, timestamp %d, index %d)"
                .formatted(
                        RequestIds.formatId(command.getRequestIdHigh(), command.getRequestIdLow()),
                        coordinator,
                        timestampMicros,
                        commandIndexes[entry]);
    }
}
