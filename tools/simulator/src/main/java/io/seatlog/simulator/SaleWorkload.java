package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;

import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;

/** Draws the commands of a latency simulation. The low bits of a request ID are its index in {@link #commands}. */
final class SaleWorkload {
    record Command(Request request, int region, SeatOperation operation, long owner, long ttlMillis) {}

    static final int SEAT_COUNT = 100_000;

    private static final int HOT_SEAT_COUNT = 2_000;
    private static final double HOT_SEAT_PROBABILITY = 0.3;
    private static final long UUID_VARIANT = 0b10L << 62;
    private static final long TTL_MILLIS = 5_000;

    final List<Command> commands = new ArrayList<>();

    private final Cluster cluster;
    private final SeededRandom random;
    private final BatchBuilder builder = new BatchBuilder();
    private final ByteWriter payload = new ByteWriter(16);

    SaleWorkload(Cluster cluster, SeededRandom random) {
        this.cluster = cluster;
        this.random = random;
    }

    /** Draws the time between two arrivals of a Poisson process with {@code rate} commands per second. */
    double drawGapMicros(int rate) {
        return random.drawExponential((double) Scheduler.SECOND / rate);
    }

    /** Appends a command that is due now, and returns its index. */
    int addCommand() {
        long time = cluster.context.getTime();
        var id = new UUID((((Trace.EPOCH_MICROS + time) / MILLISECOND) << 16) | 0x7000, UUID_VARIANT | commands.size());
        int seatCount = random.chooseValue(1, 1, 2, 4);
        int firstSeat = random.drawIndex(
                (random.drawBoolean(HOT_SEAT_PROBABILITY) ? HOT_SEAT_COUNT : SEAT_COUNT) - seatCount + 1);
        long[] seats = LongStream.range(firstSeat, firstSeat + seatCount).toArray();
        SeatOperation operation = random.chooseValue(
                SeatOperation.HOLD, SeatOperation.HOLD, SeatOperation.RELEASE, SeatOperation.PURCHASE);
        long owner = random.drawUniform(1, 3);
        long ttlMillis = operation == SeatOperation.HOLD ? TTL_MILLIS : 0;
        SeatCommands.writePayload(payload, operation, owner, ttlMillis);
        builder.addCommand(id.getMostSignificantBits(), id.getLeastSignificantBits(), seats, seatCount, payload);
        Request request = cluster.checkers.history.addRequest(new Request(id, builder.build(), seats, time));
        commands.add(new Command(request, random.drawIndex(Regions.COUNT), operation, owner, ttlMillis));
        return commands.size() - 1;
    }
}
