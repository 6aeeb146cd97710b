package io.seatlog.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.CartInfo;
import io.seatlog.api.CartPage;
import io.seatlog.api.GetEventRequest;
import io.seatlog.api.GetSectionMapRequest;
import io.seatlog.api.ListCartsRequest;
import io.seatlog.api.SectionMapInfo;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CatalogView;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SoldCart;
import io.seatlog.catalog.state.Catalog;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ViewReaderTest implements StateClock {
    private final Catalog catalog = new Catalog(100_000);
    private long nanos;
    private long buildNanos;
    private long minReuseMillis;
    private ViewReader reader = createReader();
    private long stateMillis = 1_800_000_000_000L;
    private long lagMillis = 200;
    private boolean isAvailable = true;

    @Override
    public long readStateMillis() throws StatusException {
        if (!isAvailable) {
            throw Status.UNAVAILABLE.asException();
        }
        return stateMillis;
    }

    @Override
    public long readCurrentMillis() {
        return stateMillis + lagMillis;
    }

    @Override
    public long getMinReuseMillis() {
        return minReuseMillis;
    }

    private ViewReader createReader() {
        return new ViewReader(catalog, this, () -> nanos += buildNanos);
    }

    @BeforeEach
    void createEvent() {
        executeCommand(new CatalogCommand.CreateEvent(7, List.of(Section.createSeated(6, 3))));
    }

    @Test
    void mapIsSharedUntilItChangesOrAHoldExpires() throws Exception {
        ViewReader.Answer<SectionMapInfo> first = readMap();
        stateMillis += 5_000;
        assertThat(readMap().content()).isSameAs(first.content());
        assertThat(readMap().asOfMillis()).isEqualTo(stateMillis);

        holdSeat(9);
        executeCommand(new CatalogCommand.Block(7, 0, "press", List.of(Item.ofSeats(7, 0, 5, 1))));
        stateMillis += 999;
        assertThat(readLetters()).isEqualTo("HFFFFB");
        stateMillis++;
        assertThat(readLetters()).isEqualTo("FFFFFB");
    }

    @Test
    void pagesOmitNoCartOfAnIdThatWasSoldSeveralTimes() throws Exception {
        for (long eventId = 11; eventId <= 13; eventId++) {
            executeCommand(new CatalogCommand.CreateEvent(eventId, List.of(Section.createGeneral(2))));
            List<Item> items = List.of(Item.ofCount(eventId, 0, 1));
            executeCommand(
                    new CatalogCommand.ImportCarts(List.of(new SoldCart(1, 42, items), new SoldCart(2, 42, items))));
            stateMillis += Duration.ofDays(3).toMillis();
        }
        List<Long> cartIds = new ArrayList<>();
        var request = ListCartsRequest.newBuilder().setOwner(42).setLimit(1);
        do {
            CartPage page = reader.listCarts(request.build()).content().getMessage();
            page.getCartsList().forEach(cart -> cartIds.add(cart.getCartId()));
            request.setAfter(page.getNextAfter());
        } while (request.getAfter() != 0);

        assertThat(cartIds).containsExactly(1L, 1L, 1L, 2L, 2L, 2L);
    }

    @Test
    void expensiveMapIsSharedBrieflyAfterAChangeWithItsOwnAge() throws Exception {
        buildNanos = 1_000_000;
        long firstMillis = readMap().asOfMillis();
        stateMillis += 10;
        holdSeat(9);

        assertThat(readLetters()).isEqualTo("FFFFFF");
        assertThat(readMap().asOfMillis()).isEqualTo(firstMillis);
        assertThat(readMap().stalenessMillis()).isEqualTo(210);
        nanos += 20_000_000;
        assertThat(readLetters()).isEqualTo("HFFFFF");
    }

    @Test
    void sharedAnswerIsRefusedOnceTheStateIsTooOldOrUnavailable() throws Exception {
        GetEventRequest request = GetEventRequest.newBuilder()
                .setEventId(7)
                .setMaxStalenessMs(200)
                .build();
        assertThat(reader.readEvent(request).stalenessMillis()).isEqualTo(200);

        lagMillis = 201;
        assertThatThrownBy(() -> reader.readEvent(request))
                .hasMessage("UNAVAILABLE: the replica's state is 201 ms old; expected at most 200");
        lagMillis = 0;
        isAvailable = false;
        assertThatThrownBy(() -> reader.readEvent(request)).hasMessage("UNAVAILABLE");
    }

    @Test
    void readReplicaSharesEveryMapBrieflyUnlessItIsTooOldForTheCaller() throws Exception {
        minReuseMillis = 100;
        reader = createReader();
        long firstMillis = readMap().asOfMillis();
        stateMillis += 50;
        nanos += 99_000_000;
        holdSeat(9);

        assertThat(readLetters()).isEqualTo("FFFFFF");
        assertThat(readMap().asOfMillis()).isEqualTo(firstMillis);
        GetSectionMapRequest strict = GetSectionMapRequest.newBuilder()
                .setEventId(7)
                .setMaxStalenessMs(210)
                .build();
        assertThat(reader.readSectionMap(strict).asOfMillis()).isEqualTo(stateMillis);
        assertThat(readLetters()).isEqualTo("HFFFFF");

        holdSeat(10);
        nanos += 100_000_000;
        assertThat(readLetters()).isEqualTo("HHFFFF");
    }

    @Test
    void readReplicaSharesAMapTwiceAsLongWhileItsEventIsChanging() throws Exception {
        minReuseMillis = 100;
        CatalogView changingView = Reflection.newProxy(
                CatalogView.class,
                (_, method, arguments) ->
                        method.getName().equals("isChanging") ? true : method.invoke(catalog, arguments));
        reader = new ViewReader(changingView, this, () -> nanos);
        long firstMillis = readMap().asOfMillis();
        stateMillis += 50;
        holdSeat(9);

        nanos += 199_000_000;
        assertThat(readLetters()).isEqualTo("FFFFFF");
        assertThat(readMap().asOfMillis()).isEqualTo(firstMillis);
        nanos += 1_000_000;
        assertThat(readLetters()).isEqualTo("HFFFFF");
    }

    @Test
    void cacheKeepsWithinItsBytesAndReturnsOnlyTheRequestedSection() {
        var cache = new ViewCache<SectionMapInfo>(6_000);
        var content = new ViewContent<>(SectionMapInfo.getDefaultInstance());
        int keptCount = 0;
        for (int section = 0; section < 1_000; section++) {
            cache.putEntry(new ViewCache.Entry<>(7, section, content, 0, 0, 0, 0));
        }
        for (int section = 0; section < 100_000; section++) {
            keptCount += cache.findEntry(7, section) == null ? 0 : 1;
            assertThat(cache.findEntry(8, section)).isNull();
        }

        assertThat(keptCount).isBetween(1, 10);
    }

    @Test
    void unchangedMapIsBuiltAgainAfterTenSeconds() throws Exception {
        ViewReader.Answer<SectionMapInfo> first = readMap();
        stateMillis += 10_000;

        assertThat(readMap().content()).isNotSameAs(first.content());
    }

    @Test
    void directEncodingOfAMapEqualsTheGenericOne() {
        var random = new Random(1);
        for (int capacity = 1; capacity < 300; capacity++) {
            byte[] states = new byte[Math.ceilDiv(capacity, 4)];
            random.nextBytes(states);
            var summary = new CatalogView.SectionSummary(
                    Section.createSeated(capacity, 1), random.nextInt(9), 0, capacity, random.nextInt(2));
            SectionMapInfo map = ViewMessages.convertMap(
                    1 + (random.nextLong() >>> (2 + random.nextInt(62))),
                    capacity % 3,
                    new CatalogView.SectionMap(summary, states, 0));

            assertThat(ViewJson.encodeMessage(map).getPrefix().toStringUtf8() + "}\n")
                    .isEqualTo(new String(CatalogJson.formatMessage(map), StandardCharsets.UTF_8));
        }
    }

    @Test
    void lastPageHasNoNextCart() throws Exception {
        List.of(12L, 10L, 13L, 11L).forEach(this::holdSeat);
        ListCartsRequest.Builder request =
                ListCartsRequest.newBuilder().setOwner(42).setLimit(2);

        CartPage first = reader.listCarts(request.build()).content().getMessage();
        CartPage second = reader.listCarts(
                        request.setAfter(first.getNextAfter()).build())
                .content()
                .getMessage();

        assertThat(first.getCartsList()).map(CartInfo::getCartId).containsExactly(10L, 11L);
        assertThat(second.getCartsList()).map(CartInfo::getCartId).containsExactly(12L, 13L);
        assertThat(second.hasNextAfter()).isFalse();
        assertThatThrownBy(() -> reader.listCarts(request.setLimit(1001).build()))
                .hasMessage("limit is 1001; expected 1 to 1000");
    }

    private void holdSeat(long cartId) {
        executeCommand(new CatalogCommand.Hold(cartId, 42, 1_000, List.of(Item.ofCount(7, 0, 1))));
    }

    private void executeCommand(CatalogCommand command) {
        assertThat(catalog.executeCommand(command, stateMillis, stateMillis).status())
                .isEqualTo(CatalogStatus.OK);
    }

    private ViewReader.Answer<SectionMapInfo> readMap() throws Exception {
        return reader.readSectionMap(
                GetSectionMapRequest.newBuilder().setEventId(7).build());
    }

    private String readLetters() throws Exception {
        return CatalogJson.formatSeatLetters(readMap().content().getMessage());
    }
}
