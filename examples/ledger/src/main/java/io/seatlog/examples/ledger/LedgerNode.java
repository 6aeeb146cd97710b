package io.seatlog.examples.ledger;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.replica.Replica;
import io.seatlog.replica.ReplicaOptions;
import io.seatlog.replica.Reply;
import io.seatlog.replica.Request;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One member of a replicated {@link Ledger}. */
public record LedgerNode(Replica replica) implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(45);

    /** @param balance that of the request's first account, after the request */
    public record Receipt(Ledger.Status status, long balance) {}

    /** Starts without TLS, which limits {@code peerAddresses} to loopback. */
    public static LedgerNode start(ReplicaOptions options, List<InetSocketAddress> peerAddresses) {
        Replica replica = Replica.start(options, new Ledger(), peerAddresses, /* credentials= */ null);
        return new LedgerNode(replica);
    }

    public static Request createDeposit(long account, long amount) {
        return Request.create(encodeAmount(amount), account);
    }

    public static Request createTransfer(long source, long target, long amount) {
        return Request.create(encodeAmount(amount), source, target);
    }

    /** If the future fails, submit the same request to any node: it executes at most once. */
    public CompletableFuture<Receipt> submitRequest(Request request) {
        return replica.execute(request, TIMEOUT).thenApply(LedgerNode::decodeReply);
    }

    private static byte[] encodeAmount(long amount) {
        var payload = new ByteWriter(Long.BYTES);
        payload.writeLong(amount);
        return payload.toByteArray();
    }

    private static Receipt decodeReply(Reply reply) {
        if (!reply.hasResult()) {
            throw new IllegalStateException("the request ended with " + reply.outcome());
        }
        ByteReader result = ByteReader.wrap(reply.result());
        return new Receipt(Ledger.Status.values()[result.readByte()], result.readLong());
    }

    @Override
    public void close() {
        replica.close();
    }
}
