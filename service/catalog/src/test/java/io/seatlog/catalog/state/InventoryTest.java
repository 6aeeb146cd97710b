package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogStatus.INVALID;
import static io.seatlog.catalog.CatalogStatus.OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.StateMachine;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Encoded commands on the numbered seats and the catalog together. */
class InventoryTest {
    private static final long NOW_MICROS = 1_800_000_000_000_000L;

    private final Inventory inventory = new Inventory(100, 100_000);

    private static byte[] executeBytes(StateMachine target, long[] keys, ByteWriter payload) {
        var result = new ByteWriter(16);
        var batch =
                new BatchBuilder().addCommand(0, 0, keys, keys.length, payload).build();
        target.execute(new BatchReader().load(batch).moveTo(0), NOW_MICROS, result);
        return result.toByteArray();
    }

    private static long[] listKeys(CatalogCommand command) {
        CatalogKeys keys = new CatalogKeys().load(command);
        return Arrays.copyOf(keys.getArray(), keys.getCount());
    }

    private static ByteWriter encodeCommand(CatalogCommand command) {
        var payload = new ByteWriter(16);
        CommandCodec.writePayload(payload, command);
        return payload;
    }

    private CatalogResult executeCommand(CatalogCommand command) {
        return ResultCodec.readResult(
                ByteReader.wrap(executeBytes(inventory, listKeys(command), encodeCommand(command))));
    }

    private static void holdSeat(StateMachine target) {
        var payload = new ByteWriter(16);
        SeatCommands.writePayload(payload, SeatOperation.HOLD, 42, 1_000);
        executeBytes(target, new long[] {5}, payload);
    }

    @Test
    void aSnapshotHasSeatsAndEvents() {
        holdSeat(inventory);
        executeCommand(CatalogDriver.defineEvent(5, 0, 0));
        var restored = new Inventory(100, 100_000);
        restored.restoreSnapshot(inventory.captureSnapshot());
        assertThat(restored.getSeats().getStoredSeat(5).state()).isEqualTo(SeatState.HELD);
        assertThat(restored.getCatalog().findEvent(5, 0)).isPresent();
    }

    @Test
    void aSnapshotOfSeatsAloneEmptiesTheCatalog() {
        var seats = new SeatInventory(100);
        holdSeat(seats);
        executeCommand(CatalogDriver.defineEvent(5, 0, 0));
        inventory.restoreSnapshot(seats.captureSnapshot());
        assertThat(inventory.getSeats().getStoredSeat(5).state()).isEqualTo(SeatState.HELD);
        assertThat(inventory.getCatalog().findEvent(5, 0)).isEmpty();
    }

    @Test
    void aReadDuringARestoreIsRefused() {
        inventory.getCatalog().getRecordTables().getFirst().clearRecords();
        assertThatThrownBy(() -> inventory.getCatalog().findEvent(5, 0)).isInstanceOf(CatalogRestoringException.class);
    }

    @Test
    void aCommandThatOmitsAKeyIsInvalid() {
        executeCommand(CatalogDriver.defineEvent(5, 0, 0));
        Hold hold = CatalogDriver.createHold(1, 1, CatalogDriver.bestSeats(5, 1));
        byte[] result = executeBytes(inventory, Arrays.copyOf(listKeys(hold), 2), encodeCommand(hold));
        assertThat(ResultCodec.readResult(ByteReader.wrap(result)).status()).isEqualTo(INVALID);
        assertThat(executeCommand(hold).status()).isEqualTo(OK);
    }

    @Test
    void aDamagedPayloadGetsAResult() {
        var random = new SplittableRandom(1);
        List<CatalogCommand> commands = List.of(
                CatalogDriver.defineEvent(5, 1, 4),
                CatalogDriver.createHold(1, 1, CatalogDriver.bestSeats(5, 1)),
                new Block(5, 0, "a", List.of(CatalogDriver.namedSeats(5, 1, 2))),
                new Exchange(1, 1, List.of(5L), 1, "", List.of(CatalogDriver.generalSeats(5, 1))));
        int invalidCount = 0;
        for (int attempt = 0; attempt < 20_000; attempt++) {
            CatalogCommand command = commands.get(attempt % commands.size());
            ByteWriter payload = encodeCommand(command);
            payload.getArray()[random.nextInt(1, payload.getLength())] = (byte) random.nextInt();
            byte[] result = executeBytes(inventory, listKeys(command), payload);
            invalidCount += ResultCodec.readResult(ByteReader.wrap(result)).status() == INVALID ? 1 : 0;
        }
        assertThat(invalidCount).isBetween(10_000, 19_999);
    }

    @Test
    void theLargestCartWorksAndItsResultFits() {
        List<Item> items = new ArrayList<>();
        for (long eventId = Long.MAX_VALUE - CatalogLimits.MAX_CART_EVENTS; eventId < Long.MAX_VALUE; eventId++) {
            executeCommand(CatalogDriver.defineEvent(eventId, 0, 0));
            for (int seat = 0; seat < 8; seat += 2) {
                items.add(CatalogDriver.namedSeats(eventId, seat, 1));
            }
        }
        assertThat(((CartResult) executeCommand(new Hold(1, 1, 1_000, items))).items())
                .isEqualTo(items);
        inventory.restoreSnapshot(inventory.captureSnapshot());
        var exchange = new Exchange(1, 1, Item.listEvents(items), 1, "", items.reversed());
        byte[] result = executeBytes(inventory, listKeys(exchange), encodeCommand(exchange));
        assertThat(result.length)
                .isLessThanOrEqualTo(ResultCodec.computeMaxResultBytes(
                        exchange.getOperation(), encodeCommand(exchange).getLength()));
        assertThat((CartResult) ResultCodec.readResult(ByteReader.wrap(result)))
                .extracting(CartResult::items, CartResult::freedItems)
                .containsExactly(items.reversed(), items);
    }
}
