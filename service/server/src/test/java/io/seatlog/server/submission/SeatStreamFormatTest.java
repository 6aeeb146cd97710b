package io.seatlog.server.submission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.Operation;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.server.access.Caller;
import java.io.IOException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeatStreamFormatTest {
    private static final UUID REQUEST_ID = RequestIds.createRequestId(1_800_000_000_000L, new SplittableRandom(1));
    private static final CommandBatch HOLD = createCommand(Operation.HOLD, List.of(5, 300_000), Long.MAX_VALUE, 60_000);
    private static final CommandBatch RELEASE = createCommand(Operation.RELEASE, List.of(7), 2, 0);

    private final SeatStreamFormat format = new SeatStreamFormat(() -> 1_000_000);

    @Test
    void readsSplitAndUnpackedColumnsAsProtobufDoes() throws Exception {
        byte[] unpackedRelease = UnknownFieldSet.newBuilder()
                .mergeVarintField(CommandBatch.OPERATIONS_FIELD_NUMBER, Operation.RELEASE_VALUE)
                .mergeVarintField(CommandBatch.SEAT_COUNTS_FIELD_NUMBER, 1)
                .mergeVarintField(CommandBatch.SEATS_FIELD_NUMBER, 7)
                .mergeField(
                        CommandBatch.SEATS_FIELD_NUMBER,
                        UnknownFieldSet.Field.newBuilder().addFixed32(9).build())
                .mergeVarintField(CommandBatch.OWNERS_FIELD_NUMBER, 2)
                .mergeVarintField(CommandBatch.TTLS_MS_FIELD_NUMBER, 0)
                .mergeVarintField(99, 1)
                .build()
                .toByteArray();
        byte[] message = Bytes.concat(HOLD.toByteArray(), unpackedRelease, HOLD.toByteArray(), encodeRequestIds(3));

        Batch batch = encodeCommands(message);

        assertThat(batch).isEqualTo(encodeCommands(CommandBatch.parseFrom(message).toByteArray()));
        assertThat(batch)
                .isEqualTo(Batch.concatenate(List.of(encodeAlone(HOLD), encodeAlone(RELEASE), encodeAlone(HOLD))));
    }

    @Test
    void skipsAllSeatsOfACommandWithTooMany() throws Exception {
        CommandBatch oversized = createCommand(Operation.HOLD, Collections.nCopies(5_000, 1), 1, 1);
        byte[] message = Bytes.concat(oversized.toByteArray(), RELEASE.toByteArray(), encodeRequestIds(2));
        var builder = new BatchBuilder();
        assertThat(format.openBatch(message, message.length)).isEqualTo(2);

        assertThatThrownBy(() -> encodeNextCommand(builder)).hasMessageContaining("has 5000 elements");
        encodeNextCommand(builder);

        assertThat(builder.build()).isEqualTo(encodeAlone(RELEASE));
    }

    /** A truncated varint, one of 11 bytes, a truncated column, and the end of a group. */
    @ParameterizedTest
    @ValueSource(strings = {"2a0180", "2a0b8080808080808080808001", "2a0501", "2c"})
    void rejectsMalformedColumnsAsProtobufDoes(String hexMessage) {
        byte[] message = HexFormat.of().parseHex(hexMessage);

        assertThatThrownBy(() -> CommandBatch.parseFrom(message)).isInstanceOf(InvalidProtocolBufferException.class);
        assertThatThrownBy(() -> format.openBatch(message, message.length))
                .isInstanceOf(InvalidProtocolBufferException.class);
    }

    private static CommandBatch createCommand(Operation operation, List<Integer> seats, long owner, long ttlMillis) {
        return CommandBatch.newBuilder()
                .addOperations(operation)
                .addSeatCounts(seats.size())
                .addAllSeats(seats)
                .addOwners(owner)
                .addTtlsMs(ttlMillis)
                .build();
    }

    private static byte[] encodeRequestIds(int commandCount) {
        return CommandBatch.newBuilder()
                .setRequestIds(ByteString.copyFrom(new byte[RequestIds.BYTES * commandCount]))
                .build()
                .toByteArray();
    }

    private Batch encodeAlone(CommandBatch command) throws IOException, InvalidInputException {
        return encodeCommands(Bytes.concat(command.toByteArray(), encodeRequestIds(1)));
    }

    private Batch encodeCommands(byte[] message) throws IOException, InvalidInputException {
        var builder = new BatchBuilder();
        for (int count = format.openBatch(message, message.length); count > 0; count--) {
            encodeNextCommand(builder);
        }
        return builder.build();
    }

    private void encodeNextCommand(BatchBuilder builder) throws InvalidInputException {
        format.encodeNextCommand(
                builder,
                REQUEST_ID.getMostSignificantBits(),
                REQUEST_ID.getLeastSignificantBits(),
                Caller.UNRESTRICTED);
    }
}
