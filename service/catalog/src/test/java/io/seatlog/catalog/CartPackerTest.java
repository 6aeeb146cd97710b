package io.seatlog.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CartPackerTest {
    private record EncodedChange(String payload, String result) {}

    private static final HexFormat HEX = HexFormat.of();
    private static final long TIME_MS = 1_800_000_000_000L;

    private final List<Item> visitedItems = new ArrayList<>();
    private final CartPacker packer = new CartPacker(
            (event, section, firstSeat, count) -> visitedItems.add(new Item(event, section, firstSeat, count)));
    private final ByteWriter output = new ByteWriter(1);
    private final List<EncodedChange> packedChanges = new ArrayList<>();

    @Test
    void theStoredFormatIsStable() {
        List<Item> items = List.of(new Item(1_000_000, 2, 300, 2), new Item(1L << 62, 200, Item.NO_SEAT, 1));
        List<Long> events = Item.listEvents(items);
        packChange(
                new Hold(
                        7,
                        8,
                        5_000,
                        "",
                        TIME_MS,
                        items.stream().map(CartPackerTest::clearSeat).toList()),
                createResult(CartState.HELD, items));
        packChange(new Hold(9, 8, 5_000, "", TIME_MS, items), createResult(CartState.HELD, items));
        packChange(new Extend(7, 8, events, 1, 6_000), createResult(CartState.HELD, items));
        packChange(new Transfer(7, 8, events, 2, 11), createResult(CartState.SOLD, items));
        packChange(new Release(9, 8, events, 0), createResult(CartState.RELEASED, items));

        assertThat(packedChanges).hasSize(5);
        assertThat(HEX.formatHex(output.toByteArray()))
                .isEqualTo("0007083f0280a0f1c2b13401882780a0f1c2b134882780897a02ad02028089fa80808080808001c801000180"
                        + "0e0000e90f02ad02028104c80100010107083f0280a0f1c2b13401882701f02ee90f02ad02028104c8010001"
                        + "0d0708370280a0f1c2b13401020be90f02ad02028104c8010001520908070280a0f1c2b13401e90f02ad0202"
                        + "8104c8010001");
        assertChangesAreRestored();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void randomChangesAreRestoredExactly(long seed) {
        var random = new Random(seed);
        long[] events = LongStream.generate(() -> drawValue(random, Long.MAX_VALUE))
                .distinct()
                .limit(3_000)
                .toArray();
        for (int count = 0; count < 20_000; count++) {
            List<Item> items = drawItems(random, events);
            boolean isDerivable = random.nextInt(4) > 0;
            CatalogCommand command = drawCommand(random, isDerivable ? items : changeItems(random, items, events));
            CartState state = CartState.values()[random.nextInt(CartState.values().length)];
            boolean areFreed = random.nextBoolean();
            var result = new CartResult(
                    drawValue(random, CatalogLimits.MAX_TIME_MS),
                    state,
                    drawValue(random, Long.MAX_VALUE),
                    drawValue(random, CatalogLimits.MAX_TIME_MS),
                    areFreed ? List.of() : items,
                    areFreed ? items : List.of(),
                    List.of());
            visitedItems.clear();

            boolean isPacked = packChange(command, result);

            assertThat(isPacked || !isDerivable).as("%s is packed", command).isTrue();
            assertThat(visitedItems).isEqualTo(isPacked ? items : List.of());
        }
        assertChangesAreRestored();
    }

    @Test
    void otherChangesAreRejected() {
        List<Item> items = List.of(new Item(1, 0, 5, 2));
        List<Long> events = List.of(1L);
        var purchase = new Purchase(1, 1, events, 0);

        packChange(new Hold(1, 1, 1_000, "presale", 0, items), createResult(CartState.HELD, items));
        packChange(new Scan(1, 1, events, 0, 1), createResult(CartState.SOLD, items));
        packChange(purchase, createResult(CartState.SOLD, List.of()));
        packChange(purchase, new CartResult(TIME_MS, CartState.SOLD, 1, 0, items, items, List.of()));
        packChange(purchase, new CartResult(TIME_MS, CartState.SOLD, 1, 0, items, List.of(), events));
        packChange(new Purchase(1, 1, List.of(1L, 2L), 0), createResult(CartState.SOLD, items));

        assertThat(packedChanges).isEmpty();
    }

    @Test
    void payloadsWithPaddedVarintsAreRejected() {
        List<Item> items = List.of(new Item(1, 4_000, 900_000, 2), new Item(300, 1, Item.NO_SEAT, 1));
        String result = encodeResult(createResult(CartState.HELD, items));
        for (CatalogCommand command :
                List.of(new Hold(1, 200, 1_000, "", 0, items), new Extend(1, 200, List.of(1L, 300L), 0, 1_000))) {
            String payload = encodePayload(command);
            for (int offset = 2; offset < payload.length(); offset += 2) {
                int value = HexFormat.fromHexDigits(payload, offset, offset + 2);
                for (String padding : value < 0x80 ? List.of("00", "80808000") : List.<String>of()) {
                    packChange(new EncodedChange(
                            payload.substring(0, offset)
                                    + HEX.toHexDigits((byte) (value | 0x80))
                                    + padding
                                    + payload.substring(offset + 2),
                            result));
                }
            }
            packChange(new EncodedChange(payload + "01", result));
        }

        assertThat(packedChanges).isEmpty();
    }

    /** Returns from 1 to {@code max}, with each length equally often. */
    private static long drawValue(Random random, long max) {
        return Math.max(1, (random.nextLong(max) + 1) >>> random.nextInt(Long.SIZE - Long.numberOfLeadingZeros(max)));
    }

    private static List<Item> drawItems(Random random, long[] events) {
        List<Item> items = new ArrayList<>();
        int firstIndex = (int) drawValue(random, events.length - 40);
        int eventCount = (int) drawValue(random, 40);
        int section = random.nextInt(CatalogLimits.MAX_SECTIONS - 100) >> random.nextInt(12);
        for (int index = firstIndex; index < firstIndex + eventCount; index += random.nextInt(5) > 0 ? 1 : 0) {
            int firstSeat = (int) drawValue(random, CatalogLimits.MAX_SECTION_CAPACITY - 256) - 2;
            int count = (int) drawValue(random, eventCount == 1 && items.isEmpty() ? 200 : 2);
            items.add(new Item(events[index], section++, firstSeat, count));
        }
        return items;
    }

    private static List<Item> changeItems(Random random, List<Item> items, long[] events) {
        List<Item> changedItems = new ArrayList<>(items);
        int index = random.nextInt(items.size());
        Item item = items.get(index);
        switch (random.nextInt(6)) {
            case 0 -> Collections.shuffle(changedItems, random);
            case 1 -> changedItems.set(index, clearSeat(item));
            case 2 -> changedItems.set(index, new Item(events[0], item.section(), item.firstSeat(), item.count()));
            case 3 ->
                changedItems.set(index, new Item(item.event(), item.section(), item.firstSeat(), item.count() + 1));
            case 4 -> changedItems.add(Item.ofCount(events[0], 0, 1));
            default -> changedItems.subList(Math.max(1, index), items.size()).clear();
        }
        return changedItems;
    }

    private static CatalogCommand drawCommand(Random random, List<Item> items) {
        long cartId = drawValue(random, Long.MAX_VALUE);
        long owner = drawValue(random, Long.MAX_VALUE);
        long version = drawValue(random, Long.MAX_VALUE);
        long ttlMs = drawValue(random, CatalogLimits.MAX_TTL_MS);
        long notAfterMs = drawValue(random, CatalogLimits.MAX_TIME_MS) - 1;
        List<Long> events = Item.listEvents(items);
        return switch (random.nextInt(7)) {
            case 0 -> new Hold(cartId, owner, ttlMs, "", notAfterMs, items);
            case 1 ->
                new Hold(
                        cartId,
                        owner,
                        ttlMs,
                        "",
                        notAfterMs,
                        items.stream().map(CartPackerTest::clearSeat).toList());
            case 2 -> new Extend(cartId, owner, events, version, ttlMs);
            case 3 -> new Release(cartId, owner, events, version - 1);
            case 4 -> new Purchase(cartId, owner, events, version - 1);
            case 5 -> new Refund(cartId, owner, events, version);
            default -> new Transfer(cartId, owner, events, version, owner == 1 ? 2 : owner - 1);
        };
    }

    private static Item clearSeat(Item item) {
        return Item.ofCount(item.event(), item.section(), item.count());
    }

    private static CartResult createResult(CartState state, List<Item> items) {
        boolean areFreed = state == CartState.RELEASED;
        return new CartResult(
                TIME_MS,
                state,
                1,
                TIME_MS + 5_000,
                areFreed ? List.of() : items,
                areFreed ? items : List.of(),
                List.of());
    }

    private static String encodePayload(CatalogCommand command) {
        var payload = new ByteWriter(1);
        CommandCodec.writePayload(payload, command);
        return HEX.formatHex(payload.toByteArray());
    }

    private static String encodeResult(CartResult result) {
        var bytes = new ByteWriter(1);
        ResultCodec.writeResult(bytes, result);
        return HEX.formatHex(bytes.toByteArray());
    }

    private boolean packChange(CatalogCommand command, CartResult result) {
        return packChange(new EncodedChange(encodePayload(command), encodeResult(result)));
    }

    private boolean packChange(EncodedChange change) {
        return packer.packChange(
                        ByteReader.wrap(HEX.parseHex(change.payload)),
                        ByteReader.wrap(HEX.parseHex(change.result)),
                        output)
                && packedChanges.add(change);
    }

    private void assertChangesAreRestored() {
        var unpacker = new CartPacker((_, _, _, _) -> {});
        ByteReader input = ByteReader.wrap(output.toByteArray());
        for (EncodedChange expected : packedChanges) {
            var payload = new ByteWriter(1);
            var result = new ByteWriter(1);
            unpacker.unpackChange(input, payload, result);
            assertThat(new EncodedChange(HEX.formatHex(payload.toByteArray()), HEX.formatHex(result.toByteArray())))
                    .isEqualTo(expected);
        }
        assertThat(input.getRemaining()).isZero();
    }
}
