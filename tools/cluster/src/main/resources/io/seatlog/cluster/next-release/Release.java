package io.seatlog.server;

import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.Epoch;
import io.seatlog.command.RecordTable;
import io.seatlog.command.StateMachine;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatPayload;
import io.seatlog.seats.SeatResult;
import io.seatlog.seats.SeatStatus;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The difference of the second build in an upgrade test. In cluster version 3, a purchase stores its time in a new table of the
 * checkpoint, and a refund fails for an hour afterwards. The first build can execute and restore neither.
 */
public final class Release {
    private static final int PURCHASE_TIMES_VERSION = 3;
    private static final long REFUND_DELAY_MILLIS = 3_600_000;

    private Release() {}

    public static int getMaxClusterVersion() {
        return PURCHASE_TIMES_VERSION;
    }

    public static StateMachine createStateMachine(Inventory inventory) {
        return (StateMachine) Proxy.newProxyInstance(
                Release.class.getClassLoader(), Inventory.class.getInterfaces(), new NextInventory(inventory));
    }

    /** A proxy, so that it forwards every method that the interfaces have or get. */
    private static final class NextInventory implements InvocationHandler {
        private final Inventory inventory;
        private final PurchaseTimes purchaseTimes = new PurchaseTimes();
        private final SeatPayload payload = new SeatPayload();
        private final SeatResult result = new SeatResult();
        private final ByteReader resultReader = new ByteReader();
        private boolean hasPurchaseTimes;

        NextInventory(Inventory inventory) {
            this.inventory = inventory;
        }

        @Override
        public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            switch (method.getName()) {
                case "execute" -> {
                    execute((Command) arguments[0], (long) arguments[1], (ByteWriter) arguments[2]);
                    return null;
                }
                case "createBatchProcessor" -> {
                    // That of the inventory would bypass execute.
                    return InvocationHandler.invokeDefault(proxy, method, arguments);
                }
                case "startEpoch" ->
                    hasPurchaseTimes = ((Epoch) arguments[0]).clusterVersion() >= PURCHASE_TIMES_VERSION;
                case "getRecordTables" -> {
                    List<RecordTable> tables = new ArrayList<>(inventory.getRecordTables());
                    if (hasPurchaseTimes) {
                        tables.add(purchaseTimes);
                    }
                    return tables;
                }
                default -> {}
            }
            if (hasPurchaseTimes && method.isDefault() && method.getName().endsWith("Snapshot")) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
            }
            try {
                return method.invoke(inventory, arguments);
            } catch (InvocationTargetException exception) {
                throw exception.getCause();
            }
        }

        private void execute(Command command, long timestampMicros, ByteWriter output) {
            boolean isAffected = hasPurchaseTimes
                    && command.getKeyCount() > 0
                    && command.getKey(0) >= 0
                    && payload.decode(command.readPayload());
            long nowMillis = timestampMicros / 1000;
            if (isAffected && payload.getOperation() == SeatOperation.REFUND) {
                for (int index = 0; index < command.getKeyCount(); index++) {
                    if (nowMillis < purchaseTimes.getTime(command.getKey(index)) + REFUND_DELAY_MILLIS) {
                        SeatResult.writeStatus(output, SeatStatus.SEAT_UNAVAILABLE, command.getKey(index));
                        return;
                    }
                }
            }
            int start = output.getLength();
            inventory.execute(command, timestampMicros, output);
            if (isAffected
                    && payload.getOperation() == SeatOperation.PURCHASE
                    && result.decode(resultReader.reset(output.getArray(), start, output.getLength())).getStatus()
                            == SeatStatus.OK) {
                for (int index = 0; index < command.getKeyCount(); index++) {
                    purchaseTimes.putTime(command.getKey(index), nowMillis);
                }
                // The same value in other bytes: replicas that disagree about the version then fail their comparison.
                output.truncate(start);
                output.writeUnsigned(SeatStatus.OK.ordinal(), 2);
            }
        }
    }

    private static final class PurchaseTimes implements RecordTable {
        private static final int PARTITION_COUNT = 256;
        private static final int PARTITION_SEATS = 1 << 14;

        private final NavigableMap<Long, Long> millisBySeat = new TreeMap<>();
        private final NavigableSet<Long> changedSeats = new TreeSet<>();

        void putTime(long seat, long millis) {
            millisBySeat.put(seat, millis);
            changedSeats.add(seat);
        }

        long getTime(long seat) {
            return millisBySeat.getOrDefault(seat, 0L);
        }

        @Override
        public int getPartitionCount() {
            return PARTITION_COUNT;
        }

        @Override
        public void writePartition(int partition, BlockSink sink) {
            long endSeat = partition == PARTITION_COUNT - 1 ? Long.MAX_VALUE : (partition + 1L) * PARTITION_SEATS;
            writeRecords(millisBySeat.subMap((long) partition * PARTITION_SEATS, endSeat).keySet(), sink);
        }

        @Override
        public boolean writeChanges(BlockSink sink) {
            writeRecords(changedSeats, sink);
            changedSeats.clear();
            return true;
        }

        private void writeRecords(Collection<Long> seats, BlockSink sink) {
            var block = new ByteWriter(256);
            for (long seat : seats) {
                block.writeVarint(seat);
                block.writeVarint(millisBySeat.get(seat));
                if (block.getLength() >= BLOCK_BYTES) {
                    sink.addBlock(block);
                    block.truncate(0);
                }
            }
            sink.addBlock(block);
        }

        @Override
        public void discardChanges() {
            changedSeats.clear();
        }

        @Override
        public void clearRecords() {
            millisBySeat.clear();
            changedSeats.clear();
        }

        @Override
        public void restoreBlock(ByteReader block) {
            while (block.getRemaining() > 0) {
                millisBySeat.put(block.readVarint(), block.readVarint());
            }
        }
    }
}
