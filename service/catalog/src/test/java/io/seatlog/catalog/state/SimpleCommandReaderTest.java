package io.seatlog.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SimpleCommandReaderTest {
    private static final long[] LIMITS = {
        0,
        1,
        CatalogLimits.MAX_CART_SEATS,
        CatalogLimits.MAX_SECTIONS,
        CatalogLimits.MAX_SECTION_CAPACITY,
        CatalogLimits.MAX_TTL_MS,
        CatalogLimits.MAX_TIME_MS,
        1L << Integer.SIZE,
        Long.MAX_VALUE
    };

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void readsExactlyTheValidSimpleCommandsLikeTheCodec() {
        var reader = new SimpleCommandReader();
        int simpleCount = 0;
        for (int attempt = 0; attempt < 100_000; attempt++) {
            Command command = drawCommand();
            var expected = new LongList(0);
            if (CatalogProcessor.decodeCommand(command, new CatalogKeys())
                    instanceof CatalogCommand.CartCommand decoded) {
                CartRequest.writeRequest(expected, decoded);
                if (!new CartRequest().moveTo(expected.getArray(), 0).isSimple()) {
                    expected.clearValues();
                }
            }
            var actual = new LongList(0);
            if (reader.tryReadCommand(command, new CatalogKeys())) {
                reader.writeRequest(actual);
                simpleCount++;
            }
            assertThat(copyWords(actual)).as("attempt %d", attempt).isEqualTo(copyWords(expected));
        }
        assertThat(simpleCount).isBetween(20_000, 60_000);
    }

    private static long[] copyWords(LongList words) {
        return Arrays.copyOf(words.getArray(), words.getSize());
    }

    /** Returns {@code usualValue}, or sometimes a value at any limit. */
    private long drawField(long usualValue) {
        return random.nextInt(12) > 0 ? usualValue : LIMITS[random.nextInt(LIMITS.length)] + random.nextInt(-1, 2);
    }

    private Command drawCommand() {
        int operation = random.nextInt(CatalogOperation.HOLD.ordinal(), CatalogOperation.READ_CART.ordinal() + 1);
        long cartId = drawField(7);
        long owner = drawField(8);
        long eventId = drawField(9);
        long[] fields = switch (CatalogOperation.values()[operation]) {
            case HOLD ->
                new long[] {
                    drawField(1_000),
                    drawField(0),
                    drawField(0),
                    drawField(1),
                    eventId,
                    drawField(3),
                    drawField(4),
                    drawField(2)
                };
            case READ_CART -> new long[] {drawField(1), eventId};
            case EXTEND, TRANSFER, SCAN -> new long[] {drawField(1), eventId, drawField(5), drawField(9)};
            default -> new long[] {drawField(1), eventId, drawField(5)};
        };
        var payload = new ByteWriter(0);
        payload.writeByte(0x80 | operation);
        payload.writeVarint(cartId);
        payload.writeVarint(owner);
        Arrays.stream(fields).forEach(payload::writeVarint);
        payload.writeByte(0);
        payload.truncate(payload.getLength() - (random.nextInt(12) > 0 ? 1 : random.nextInt(4)));
        CatalogKeys keys = new CatalogKeys().setKeys(drawField(eventId), drawField(cartId), drawField(owner));
        var builder = new BatchBuilder();
        builder.addCommand(0, 0, keys.getArray(), random.nextInt(30) > 0 ? 3 : random.nextInt(2, 5), payload);
        return new BatchReader().load(builder.build()).moveTo(0);
    }
}
