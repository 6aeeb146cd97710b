package io.seatlog.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seatlog.api.CatalogRequest;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.Item;
import io.seatlog.command.ByteWriter;
import io.seatlog.mapping.RequestMapper;
import io.seatlog.mapping.ResponseMapper;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Compares {@link CartRequestReader} and {@link ResponseWriter} with protobuf's generated code. */
class DirectEncodingTest {
    private final Random random = new Random(1);
    private final CartRequestReader reader = new CartRequestReader();

    @Test
    void everyValidCommandOnACartIsRead() {
        for (int round = 0; round < 5_000; round++) {
            CatalogCommand command = createCommand(CatalogLimits.MAX_CART_EVENTS);
            byte[] request = RequestMapper.toRequest(command).toByteArray();
            byte[] message = new byte[request.length + 20];
            random.nextBytes(message);
            System.arraycopy(request, 0, message, 7, request.length);

            assertThat(reader.tryReadCommand(message, 7, request.length)).isEqualTo(command);
        }
    }

    @Test
    void aChangedRequestIsReadLikeTheGeneratedParserReadsItOrNotAtAll() throws InvalidProtocolBufferException {
        int readCount = 0;
        for (int round = 0; round < 100_000; round++) {
            byte[] request =
                    changeBytes(RequestMapper.toRequest(createCommand(3)).toByteArray());
            CatalogCommand command = reader.tryReadCommand(request, 0, request.length);
            if (command != null) {
                assertThat(command).isEqualTo(RequestMapper.toCommand(CatalogRequest.parseFrom(request)));
                readCount++;
            }
        }

        assertThat(readCount).isBetween(10_000, 90_000);
    }

    @Test
    void tooManyEventsAreLeftToTheGeneratedParser() {
        var release = CatalogRequest.ChangeCart.newBuilder().setCartId(1).setOwner(1);
        LongStream.rangeClosed(1, CatalogLimits.MAX_CART_EVENTS + 1).forEach(release::addEvents);
        byte[] request = CatalogRequest.newBuilder().setRelease(release).build().toByteArray();

        assertThat(reader.tryReadCommand(request, 0, request.length)).isNull();
    }

    @Test
    void aResponseHasTheBytesOfTheGeneratedCode() {
        for (int round = 0; round < 5_000; round++) {
            CatalogResult result = round == 0
                    ? new CatalogResult.Failure(CatalogStatus.NOT_HELD)
                    : new CatalogResult.CartResult(
                            drawOptionalId(),
                            CartState.values()[random.nextInt(CartState.values().length)],
                            drawOptionalId(),
                            drawOptionalId(),
                            createItems(random.nextInt(40)),
                            createItems(random.nextInt(3)),
                            createEvents(random.nextInt(4) / 3));
            var output = new ByteWriter(1);
            ResponseWriter.writeResponse(output, result);

            assertThat(output.toByteArray())
                    .isEqualTo(ResponseMapper.toResponse(result).build().toByteArray());
        }
    }

    private byte[] changeBytes(byte[] request) {
        int index = random.nextInt(request.length);
        switch (random.nextInt(4)) {
            case 0 -> request[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            case 1 -> request[index] = request[random.nextInt(request.length)];
            case 2 -> request[index] = (byte) random.nextInt();
            default -> {
                // Drops the end, or repeats a part there, within the command's length.
                byte[] resized = Arrays.copyOf(request, Math.max(2, index + random.nextInt(request.length)));
                for (int target = request.length; target < resized.length; target++) {
                    resized[target] = request[(target + index) % request.length];
                }
                resized[1] = (byte) (resized.length - 2);
                return resized;
            }
        }
        return request;
    }

    private CatalogCommand createCommand(int maxEventCount) {
        long cartId = drawId();
        long owner = drawId();
        List<Long> events = createEvents(1 + random.nextInt(maxEventCount));
        List<Item> items = createItems(events.size());
        String channel = random.nextBoolean() ? "" : "press";
        return switch (random.nextInt(9)) {
            case 0 ->
                new CatalogCommand.Hold(cartId, owner, 1 + random.nextInt(9_000), channel, random.nextInt(3), items);
            case 1 -> new CatalogCommand.Extend(cartId, owner, events, drawOptionalId(), 1 + random.nextInt(9_000));
            case 2 -> new CatalogCommand.Release(cartId, owner, events, drawOptionalId());
            case 3 -> new CatalogCommand.Purchase(cartId, owner, events, drawOptionalId());
            case 4 -> new CatalogCommand.Refund(cartId, owner, events, drawOptionalId());
            case 5 -> new CatalogCommand.Transfer(cartId, owner, events, drawId(), owner + 1);
            case 6 ->
                new CatalogCommand.Exchange(cartId, owner, events, drawId(), channel, items, random.nextBoolean());
            case 7 -> new CatalogCommand.Scan(cartId, owner, events, drawOptionalId(), events.getLast());
            default -> new CatalogCommand.ReadCart(cartId, owner, events);
        };
    }

    private List<Long> createEvents(int count) {
        return LongStream.generate(this::drawId).distinct().limit(count).boxed().toList();
    }

    private List<Item> createItems(int count) {
        List<Long> events = createEvents(count);
        return IntStream.range(0, count)
                .mapToObj(index -> new Item(
                        events.get(index),
                        random.nextInt(CatalogLimits.MAX_SECTIONS) >> random.nextInt(14),
                        (random.nextInt(CatalogLimits.MAX_SECTION_CAPACITY) >> random.nextInt(24)) - 1,
                        1 + random.nextInt(4)))
                .toList();
    }

    private long drawId() {
        return 1 + (random.nextLong() >>> random.nextInt(2, Long.SIZE));
    }

    private long drawOptionalId() {
        return random.nextBoolean() ? 0 : drawId();
    }
}
