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
import java.util.stream.LongStream;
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
        int wideCount = 0;
        for (int attempt = 0; attempt < 100_000; attempt++) {
            Command command = drawCommand();
            var expected = new LongList(0);
            if (CatalogProcessor.decodeCommand(command, new CatalogKeys())
                    instanceof CatalogCommand.CartCommand decoded) {
                CartRequest.writeRequest(expected, decoded);
                CartRequest request = new CartRequest().moveTo(expected.getArray(), 0);
                if (!CartRequest.isSimple(request.getOperationOrdinal())
                        || request.hasChannel()
                        || command.getKeyCount() != request.getReferenceCount() + 2) {
                    expected.clearValues();
                }
            }
            var actual = new LongList(0);
            if (reader.tryReadCommand(command, new CatalogKeys())) {
                reader.writeRequest(actual);
                simpleCount++;
                wideCount += command.getKeyCount() > 3 ? 1 : 0;
            }
            assertThat(copyWords(actual)).as("attempt %d", attempt).isEqualTo(copyWords(expected));
        }
        assertThat(simpleCount).isBetween(20_000, 60_000);
        assertThat(wideCount).isGreaterThan(2_000);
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
        int eventCount = random.nextInt(3) > 0 ? 1 : random.nextBoolean() ? 2 : random.nextInt(2, 70);
        long[] eventIds = LongStream.generate(
                        () -> eventCount > 2 ? random.nextLong(1, 5_000) : drawField(random.nextInt(9, 12)))
                .limit(eventCount)
                .toArray();
        LongStream listedEvents = LongStream.concat(LongStream.of(drawField(eventCount)), Arrays.stream(eventIds));
        LongStream fields = switch (CatalogOperation.values()[operation]) {
            case HOLD ->
                LongStream.concat(
                        LongStream.of(drawField(1_000), drawField(0), drawField(0), drawField(eventCount)),
                        Arrays.stream(eventIds)
                                .flatMap(eventId -> eventCount > 2
                                        ? LongStream.of(eventId, 3, 4, random.nextInt(1, 10))
                                        : LongStream.of(eventId, drawField(3), drawField(4), drawField(2))));
            case READ_CART -> listedEvents;
            case EXTEND, TRANSFER, SCAN -> LongStream.concat(listedEvents, LongStream.of(drawField(5), drawField(9)));
            default -> LongStream.concat(listedEvents, LongStream.of(drawField(5)));
        };
        var payload = new ByteWriter(0);
        payload.writeByte(0x80 | operation);
        payload.writeVarint(cartId);
        payload.writeVarint(owner);
        fields.forEach(payload::writeVarint);
        payload.writeByte(0);
        payload.truncate(payload.getLength() - (random.nextInt(12) > 0 ? 1 : random.nextInt(4)));
        eventIds[0] = drawField(eventIds[0]);
        CatalogKeys keys = new CatalogKeys().setKeys(eventIds, eventCount, drawField(cartId), drawField(owner));
        var builder = new BatchBuilder();
        int keyCount = keys.getCount() + (random.nextInt(30) > 0 ? 0 : random.nextInt(-1, 2));
        builder.addCommand(0, 0, Arrays.copyOf(keys.getArray(), keyCount), keyCount, payload);
        return new BatchReader().load(builder.build()).moveTo(0);
    }
}
