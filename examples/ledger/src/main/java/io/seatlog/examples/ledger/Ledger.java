package io.seatlog.examples.ledger;

import com.google.common.collect.Iterables;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.StateMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Account balances. An account is a key, so transfers between disjoint pairs of accounts never wait for each other.
 *
 * <p>The payload is an amount. With one key it is deposited, and with two it moves from the first to the second. The
 * result is a {@link Status} and the first account's balance, so a deposit of 0 is a linearizable read.
 */
public final class Ledger implements StateMachine {
    public enum Status {
        OK,
        INSUFFICIENT_FUNDS,
        INVALID
    }

    private static final int ACCOUNTS_PER_PART = MAX_SNAPSHOT_PART_BYTES / (2 * Long.BYTES);

    private final Map<Long, Long> balances = new HashMap<>();

    @Override
    public void execute(Command command, long timestampMicros, ByteWriter result) {
        result.writeByte(moveAmount(command).ordinal());
        result.writeLong(command.getKeyCount() == 0 ? 0 : getBalance(command.getKey(0)));
    }

    @Override
    public int getMaxResultBytes() {
        return 1 + Long.BYTES;
    }

    /** An exception would stop every replica, so invalid input is a result. */
    private Status moveAmount(Command command) {
        ByteReader payload = command.readPayload();
        int keyCount = command.getKeyCount();
        if (keyCount < 1 || keyCount > 2 || payload.getRemaining() != Long.BYTES) {
            return Status.INVALID;
        }
        long amount = payload.readLong();
        long target = command.getKey(keyCount - 1);
        if (amount < 0 || amount > Long.MAX_VALUE - getBalance(target)) {
            return Status.INVALID;
        }
        if (keyCount == 2) {
            long source = command.getKey(0);
            if (getBalance(source) < amount) {
                return Status.INSUFFICIENT_FUNDS;
            }
            addToBalance(source, -amount);
        }
        addToBalance(target, amount);
        return Status.OK;
    }

    private long getBalance(long account) {
        return balances.getOrDefault(account, 0L);
    }

    private void addToBalance(long account, long amount) {
        balances.put(account, getBalance(account) + amount);
        balances.remove(account, 0L);
    }

    @Override
    public List<byte[]> captureSnapshot() {
        List<byte[]> parts = new ArrayList<>();
        for (var entries : Iterables.partition(balances.entrySet(), ACCOUNTS_PER_PART)) {
            var part = new ByteWriter(entries.size() * 2 * Long.BYTES);
            for (var entry : entries) {
                part.writeLong(entry.getKey());
                part.writeLong(entry.getValue());
            }
            parts.add(part.toByteArray());
        }
        return parts;
    }

    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        balances.clear();
        for (byte[] part : parts) {
            ByteReader reader = ByteReader.wrap(part);
            while (reader.getRemaining() > 0) {
                balances.put(reader.readLong(), reader.readLong());
            }
        }
    }
}
