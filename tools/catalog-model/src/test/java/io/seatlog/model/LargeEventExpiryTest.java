package io.seatlog.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.Unblock;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Catalog;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares an event whose holds are in several partitions with the model. Commands free only the expired holds that they need. */
class LargeEventExpiryTest {
    private static final long CATALOG_SEATS = 10_000_000;
    private static final int PARTITION_SEATS = 1 << 14;
    private static final List<Long> EVENTS = List.of(1L);
    private static final List<Section> SECTIONS = List.of(
            Section.createSeated(36_000, 1_000),
            Section.createGeneral(20_000),
            Section.createSeated(9_000, 700),
            Section.createSeated(1_500, 300),
            Section.createGeneral(66_000));

    private final CatalogModel model = new CatalogModel(CATALOG_SEATS);
    private final Catalog catalog = new Catalog(CATALOG_SEATS);
    private final CatalogLedger ledger = new CatalogLedger();
    private final List<Long> cartIds = new ArrayList<>();
    private final Set<CatalogStatus> statuses = EnumSet.noneOf(CatalogStatus.class);
    private final Random random = new Random();
    private long nowMs = 1_800_000_000_000L;
    private long lastCartId;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void resultsMatchTheModel(long seed) {
        random.setSeed(seed);
        int clusterVersion = 1 + (int) (seed % 2);
        model.setClusterVersion(clusterVersion);
        catalog.setClusterVersion(clusterVersion);
        ledger.setClusterVersion(clusterVersion);
        catalog.setLaneRunner(new ShuffledLaneRunner(random));
        executeCommand(new CreateEvent(1, SECTIONS));

        for (int index = 1; index <= 12_000; index++) {
            nowMs += random.nextInt(1_500) == 0 ? 2_000 : random.nextInt(2);
            executeCommand(drawCommand());
            if (random.nextInt(300) == 0) {
                catalog.onWatermarkAdvanced((nowMs - 1) * 1000);
            }
            if (index % 1_000 == 0) {
                ledger.checkView(catalog, nowMs + random.nextInt(1_000));
            }
            if (index % 5_000 == 0) {
                catalog.restoreSnapshot(catalog.captureSnapshot());
            }
        }

        assertThat(statuses).contains(CatalogStatus.SEAT_UNAVAILABLE);
    }

    @Test
    void anExpiredRunIsFreedForItsSeatsInTheNextPartition() {
        catalog.setLaneRunner(new ShuffledLaneRunner(random));
        executeCommand(new CreateEvent(1, SECTIONS));
        executeCommand(new Hold(1, 1, 10, List.of(Item.ofSeats(1, 0, PARTITION_SEATS - 1, 256))));
        executeCommand(new Hold(2, 2, 20, List.of(Item.ofSeats(1, 0, 2 * PARTITION_SEATS - 1, 256))));

        nowMs += 10;
        executeCommand(new Hold(3, 3, 100, List.of(Item.ofSeats(1, 0, PARTITION_SEATS + 254, 1))));
        nowMs += 10;
        executeCommand(new Block(1, 0, "venue", List.of(Item.ofSeats(1, 0, 2 * PARTITION_SEATS + 254, 1))));

        assertThat(statuses).containsExactly(CatalogStatus.OK);
    }

    private void executeCommand(CatalogCommand command) {
        CatalogResult expected = model.executeCommand(command, nowMs, nowMs);
        assertThat(catalog.executeCommand(command, nowMs, nowMs))
                .as(command::toString)
                .isEqualTo(expected);
        ledger.recordResult(command, expected);
        statuses.add(expected.status());
        if (command instanceof Hold hold && expected instanceof CartResult) {
            cartIds.add(hold.cartId());
        }
    }

    /** Named seats are near the start of a partition. */
    private Item drawItem(boolean needsSeats) {
        int section = new int[] {0, 0, 0, 1, 1, 2, 3, 4, 4, 4, 4, 4}[random.nextInt(12)];
        int count = random.nextInt(3) == 0 ? random.nextInt(1, 5) : random.nextInt(100, 257);
        if (section == 1 || section == 4 || !(needsSeats || random.nextInt(4) == 0)) {
            return Item.ofCount(1, section, count);
        }
        int centerSeat = section == 0 ? PARTITION_SEATS * random.nextInt(1, 3) : 500;
        return Item.ofSeats(1, section, centerSeat + random.nextInt(-400, 300), count);
    }

    private CatalogCommand drawCommand() {
        int percent = random.nextInt(100);
        String channel = random.nextInt(8) == 0 ? "venue" : "";
        if (percent < 80 || cartIds.isEmpty()) {
            lastCartId++;
            return new Hold(lastCartId, lastCartId, random.nextLong(500, 2_500), channel, 0, List.of(drawItem(false)));
        }
        long cartId = cartIds.get(cartIds.size() - 1 - random.nextInt(Math.min(cartIds.size(), 100)));
        return switch (random.nextInt(10)) {
            case 0 -> new Block(1, 0, "venue", List.of(drawItem(true)));
            case 1, 2 -> new Unblock(1, 0, "venue", List.of(drawItem(true)));
            case 3 -> new Release(cartId, cartId, EVENTS, 0);
            case 4 -> new Extend(cartId, cartId, EVENTS, 0, random.nextLong(1, 5_000));
            case 5, 6 -> new Exchange(cartId, cartId, EVENTS, 1, channel, List.of(drawItem(false)));
            case 7 -> percent < 85 ? new Purchase(cartId, cartId, EVENTS, 0) : new Release(cartId, cartId, EVENTS, 0);
            default -> new Refund(cartId, cartId, EVENTS, 0);
        };
    }
}
