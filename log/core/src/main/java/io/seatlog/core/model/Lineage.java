package io.seatlog.core.model;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Epoch;
import java.util.ArrayList;
import java.util.List;

/**
 * The first and the last snapshot transfer through which a state has reached its replica. The first names its root, and
 * the last tells it from that replica's earlier states. A fault that precedes a transfer is in the copy, even if no
 * result shows it yet.
 */
public record Lineage(List<Transfer> transfers) {
    /** The state of a replica that has executed every command itself. */
    public static final Lineage ORIGINAL = new Lineage(List.of());

    public record Transfer(int source, long watermark) {}

    public Lineage {
        transfers = transfers.size() > 2 ? List.of(transfers.getFirst(), transfers.getLast()) : List.copyOf(transfers);
    }

    public Lineage appendTransfer(int source, long watermark) {
        List<Transfer> allTransfers = new ArrayList<>(transfers);
        allTransfers.add(new Transfer(source, watermark));
        return new Lineage(allTransfers);
    }

    /** Returns the replica that executed the first commands of this state, which is now on {@code replica}. */
    public int findRootReplica(int replica) {
        return transfers.isEmpty() ? replica : transfers.getFirst().source;
    }

    /** Translates the sources into the indexes of {@code next}. Those that are no members get indexes that no member has. */
    public Lineage renumberSources(Epoch previous, Epoch next) {
        return new Lineage(transfers.stream()
                .map(transfer -> new Transfer(renumberSource(transfer.source, previous, next), transfer.watermark))
                .toList());
    }

    private static int renumberSource(int source, Epoch previous, Epoch next) {
        if (source >= previous.members().size()) {
            return source;
        }
        int index = next.findIndex(previous.getMemberId(source));
        return index >= 0 ? index : Thresholds.MAX_REPLICA_COUNT + source;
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
}
