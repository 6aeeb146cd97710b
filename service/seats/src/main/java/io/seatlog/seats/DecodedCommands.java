package io.seatlog.seats;

import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.command.NewCommands;

/** Commands on seats in parallel arrays, validated as far as that needs no state. Reusable, and not thread-safe. */
final class DecodedCommands {
    /** Stands for a key that is no seat in any inventory. */
    private static final int NO_SEAT = Integer.MAX_VALUE;

    private final SeatPayload payload = new SeatPayload();
    private long nowMillis;
    private byte[] operations = {};
    private long[] owners = {};
    private long[] requestedExpiries = {};
    private int[] seatStarts = {};
    private int[] seatEnds = {};
    private int[] seats = {};

    void loadCommand(Command command, long timestampMicros) {
        startCommands(1, command.getKeyCount(), timestampMicros);
        for (int index = 0; index < command.getKeyCount(); index++) {
            seats[index] = convertToSeat(command.getKey(index));
        }
        decodePayload(0, command, 0);
    }

    void loadCommands(NewCommands commands) {
        BatchReader reader = commands.getReader();
        int keyCount = reader.getTotalKeyCount();
        startCommands(commands.getCount(), keyCount, commands.getTimestampMicros());
        long[] keys = reader.getAllKeys();
        for (int index = 0; index < keyCount; index++) {
            seats[index] = convertToSeat(keys[index]);
        }
        for (int position = 0; position < commands.getCount(); position++) {
            decodePayload(position, commands.moveTo(position), reader.getKeyOffset(commands.getCommandIndex(position)));
        }
    }

    private static int convertToSeat(long key) {
        return key >>> (Integer.SIZE - 1) == 0 ? (int) key : NO_SEAT;
    }

    private void startCommands(int commandCount, int keyCount, long timestampMicros) {
        nowMillis = Math.max(0, timestampMicros / 1000);
        if (operations.length < commandCount) {
            operations = new byte[2 * commandCount];
            owners = new long[2 * commandCount];
            requestedExpiries = new long[2 * commandCount];
            seatStarts = new int[2 * commandCount];
            seatEnds = new int[2 * commandCount];
        }
        if (seats.length < keyCount) {
            seats = new int[2 * keyCount];
        }
    }

    private void decodePayload(int position, Command command, int seatStart) {
        boolean isValid = payload.decode(command.readPayload()) && command.getKeyCount() <= payload.getMaxSeatCount();
        seatStarts[position] = seatStart;
        seatEnds[position] = isValid ? seatStart + command.getKeyCount() : seatStart;
        operations[position] = (byte) payload.getOperationOrdinal();
        owners[position] = payload.getOwner();
        // Without a TTL, this is 0.
        requestedExpiries[position] =
                Long.signum(payload.getTtlMillis()) * (command.getStartMillis(nowMillis) + payload.getTtlMillis());
    }

    long getNowMillis() {
        return nowMillis;
    }

    /** Returns the seats of all commands. None is negative, but they may exceed the seat count. */
    int[] getSeats() {
        return seats;
    }

    /** Returns the offset of a command's first seat in {@link #getSeats}. */
    int getSeatStart(int position) {
        return seatStarts[position];
    }

    /** Equals {@link #getSeatStart} for an invalid command. */
    int getSeatEnd(int position) {
        return seatEnds[position];
    }

    Transition getTransition(int position) {
        return Transition.getTransition(operations[position]);
    }

    long getOwner(int position) {
        return owners[position];
    }

    long getRequestedExpiry(int position) {
        return requestedExpiries[position];
    }
}
