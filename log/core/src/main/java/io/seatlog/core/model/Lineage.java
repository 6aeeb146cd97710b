package io.seatlog.core.model;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The snapshot transfers through which a state has reached its replica, oldest first. A fault that precedes a transfer is
 * in the states of both replicas, even if no result shows it yet.
 */
public record Lineage(List<Transfer> transfers) {
    /** The state of a replica that has executed every command itself. */
    public static final Lineage ORIGINAL = new Lineage(List.of());

    /** Every report includes the lineage, so older transfers are dropped. */
    static final int MAX_TRANSFER_COUNT = 64;

    public record Transfer(int source, long watermark) {}

    public Lineage {
        transfers =
                List.copyOf(transfers.subList(Math.max(0, transfers.size() - MAX_TRANSFER_COUNT), transfers.size()));
    }

    public Lineage appendTransfer(int source, long watermark) {
        List<Transfer> allTransfers = new ArrayList<>(transfers);
        allTransfers.add(new Transfer(source, watermark));
        return new Lineage(allTransfers);
    }

    /**
     * Returns the last watermark at which this state, on {@code replica}, and the other one were a single state. It is 0
     * if they never were, and Long.MAX_VALUE if they still are.
     */
    public long findForkWatermark(int replica, Lineage other, int otherReplica) {
        long forkWatermark = 0;
        for (int index = 0; index <= transfers.size(); index++) {
            Transfer end = getEnd(index, replica);
            for (int otherIndex = 0; otherIndex <= other.transfers.size(); otherIndex++) {
                Transfer otherEnd = other.getEnd(otherIndex, otherReplica);
                if (end.source == otherEnd.source && getStart(index) == other.getStart(otherIndex)) {
                    forkWatermark = Math.max(forkWatermark, Math.min(end.watermark, otherEnd.watermark));
                }
            }
        }
        return forkWatermark;
    }

    void encodeTransfers(ByteWriter output) {
        output.writeVarint(transfers.size());
        for (Transfer transfer : transfers) {
            output.writeVarint(transfer.source);
            output.writeVarint(transfer.watermark);
        }
    }

    static Lineage decodeTransfers(ByteReader input) {
        List<Transfer> transfers = new ArrayList<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            long source = input.readVarint();
            checkArgument(source >= 0 && source < Integer.SIZE, "transfer has the source %s", source);
            transfers.add(new Transfer((int) source, input.readVarint()));
        }
        return new Lineage(transfers);
    }

    /** Returns the watermark at which the state reached the replica that had it after {@code transferCount} transfers. */
    private long getStart(int transferCount) {
        return transferCount == 0 ? 0 : transfers.get(transferCount - 1).watermark;
    }

    /** Returns that replica, and the watermark at which the state was copied from it. */
    private Transfer getEnd(int transferCount, int replica) {
        return transferCount < transfers.size() ? transfers.get(transferCount) : new Transfer(replica, Long.MAX_VALUE);
    }
}
