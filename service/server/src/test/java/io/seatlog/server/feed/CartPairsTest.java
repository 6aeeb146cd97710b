package io.seatlog.server.feed;

import static io.seatlog.server.feed.CartEpisode.Action.ARCHIVE;
import static io.seatlog.server.feed.CartEpisode.Action.EXCHANGE;
import static io.seatlog.server.feed.CartEpisode.Action.EXTEND;
import static io.seatlog.server.feed.CartEpisode.Action.HOLD;
import static io.seatlog.server.feed.CartEpisode.Action.IMPORT;
import static io.seatlog.server.feed.CartEpisode.Action.PURCHASE;
import static io.seatlog.server.feed.CartEpisode.Action.READ;
import static io.seatlog.server.feed.CartEpisode.Action.REFUND;
import static io.seatlog.server.feed.CartEpisode.Action.RELEASE;
import static io.seatlog.server.feed.CartEpisode.Action.SCAN;
import static io.seatlog.server.feed.CartEpisode.Action.TRANSFER;
import static io.seatlog.server.feed.CartEpisode.Action.WAIT_DAYS;
import static io.seatlog.server.feed.FeedFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.seatlog.api.CartColumnReader;
import io.seatlog.api.ChangeFilter;
import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.Ownership;
import io.seatlog.api.WatchRequest;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Epoch;
import io.seatlog.model.CatalogModel;
import io.seatlog.server.feed.CartEpisode.Action;
import io.seatlog.server.feed.CartEpisode.State;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Applies every pair of actions to a held and to a sold cart, followed by random ones. After each, everything that is derived from the feed must
 * agree with the state. {@code -Dcarts.seed=N} draws other details.
 */
@Timeout(300)
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CartPairsTest {
    private static final long CATALOG_SEATS = 100_000;
    private static final int RANDOM_ACTION_COUNT = 2;
    private static final List<Action> ACTIONS = List.of(Action.values());

    /** @param command null for a wait, like {@code result} */
    private record Step(
            CartEpisode episode,
            Action action,
            long timeMillis,
            @Nullable CatalogCommand command,
            @Nullable CatalogResult result,
            State before,
            State after) {
        boolean hasSucceeded() {
            return result instanceof CatalogResult.ImportResult imported
                    ? imported.statuses().contains(CatalogStatus.OK)
                    : !(result instanceof CatalogResult.Failure);
        }
    }

    private final Random random = new Random(Long.getLong("carts.seed", 1));
    private final CatalogModel model = new CatalogModel(CATALOG_SEATS);
    private final List<List<Step>> episodes = new ArrayList<>();
    private List<byte[]> emptyBackup;
    private FeedFixture replica;
    private long nowMillis = 1_000;

    @BeforeAll
    void runEpisodes(@TempDir Path directory) throws InterruptedException {
        replica = new FeedFixture(directory, 0, new Inventory(1, CATALOG_SEATS));
        replica.inventory.getCatalog().setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);
        model.setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);
        emptyBackup = replica.applier.captureSnapshot();
        for (List<Action> start : List.of(List.of(HOLD), List.of(HOLD, PURCHASE), List.of(IMPORT))) {
            for (List<Action> pair : Lists.cartesianProduct(ACTIONS, ACTIONS)) {
                List<Action> actions = new ArrayList<>(start);
                actions.addAll(pair);
                random.ints(RANDOM_ACTION_COUNT, 0, ACTIONS.size())
                        .mapToObj(ACTIONS::get)
                        .forEach(actions::add);
                runEpisode(
                        new CartEpisode(episodes.size() + 1L, start.contains(HOLD) && random.nextBoolean(), random),
                        actions);
            }
        }
        replica.moveToDisk((nowMillis + 2 * CartEpisode.MAX_TTL_MILLIS) * 1000);
    }

    @AfterAll
    void closeFeed() {
        replica.close();
    }

    private void runEpisode(CartEpisode episode, List<Action> actions) {
        episode.listSetupCommands().forEach(this::executeCommand);
        List<Step> steps = new ArrayList<>();
        for (Action action : actions) {
            State before = episode.readState(replica.inventory.getCatalog(), nowMillis);
            CatalogCommand command = episode.createCommand(action, before);
            nowMillis += command == null ? Duration.ofDays(3).toMillis() : 0;
            CatalogResult result = command == null ? null : executeCommand(command);
            replica.inventory.onWatermarkAdvanced(nowMillis * 1000);
            steps.add(new Step(
                    episode,
                    action,
                    nowMillis,
                    command,
                    result,
                    before,
                    episode.readState(replica.inventory.getCatalog(), nowMillis)));
        }
        episodes.add(steps);
    }

    private CatalogResult executeCommand(CatalogCommand command) {
        nowMillis += 1_000;
        var payload = new ByteWriter(16);
        CommandCodec.writePayload(payload, command);
        CatalogKeys keys = new CatalogKeys().load(command);
        UUID id = createRequestId(nowMillis);
        var batch = new BatchBuilder()
                .addCommand(
                        id.getMostSignificantBits(),
                        id.getLeastSignificantBits(),
                        keys.getArray(),
                        keys.getCount(),
                        payload);
        CatalogResult result = ResultCodec.readResult(
                replica.executeBatch(nowMillis * 1000, batch.build(), null).readResult(0, new ByteReader()));
        assertThat(result).as("%s", command).isEqualTo(model.executeCommand(command, nowMillis, nowMillis));
        return result;
    }

    private static UUID createRequestId(long timeMillis) {
        return new UUID(timeMillis << 16 | 0x7000, 1);
    }

    private List<Step> listSteps() {
        return episodes.stream().flatMap(List::stream).toList();
    }

    @Test
    void everyPairIsTriedAndEveryPossibleOneSucceeds() {
        Set<List<Action>> triedPairs = new HashSet<>();
        Set<List<Action>> successfulPairs = new HashSet<>();
        for (List<Step> steps : episodes) {
            for (int index = 1; index < steps.size(); index++) {
                List<Step> pair = steps.subList(index - 1, index + 1);
                triedPairs.add(Lists.transform(pair, Step::action));
                if (pair.stream().allMatch(Step::hasSucceeded)) {
                    successfulPairs.add(Lists.transform(pair, Step::action));
                }
            }
        }

        assertThat(triedPairs).hasSize(ACTIONS.size() * ACTIONS.size());
        assertThat(successfulPairs)
                .containsAll(Lists.cartesianProduct(
                        List.of(HOLD, EXTEND, EXCHANGE, READ),
                        List.of(EXTEND, RELEASE, PURCHASE, EXCHANGE, READ, ARCHIVE, WAIT_DAYS)))
                .containsAll(Lists.cartesianProduct(
                        List.of(IMPORT, PURCHASE, TRANSFER, EXCHANGE, SCAN, READ, ARCHIVE, WAIT_DAYS),
                        List.of(REFUND, TRANSFER, EXCHANGE, SCAN, READ, ARCHIVE, WAIT_DAYS)))
                .contains(
                        List.of(ARCHIVE, RELEASE),
                        List.of(Action.CANCEL, EXCHANGE),
                        List.of(Action.CLOSE, EXCHANGE),
                        List.of(WAIT_DAYS, HOLD));
    }

    @Test
    void idHasOneCartAndItsListedFieldsSufficeForEveryCommand() {
        for (Step step : listSteps()) {
            assertThat(step.after.carts()).as("%s", step).hasSizeLessThanOrEqualTo(1);
            if (step.result != null && !step.before.carts().isEmpty()) {
                assertThat(step.result.status())
                        .as("%s", step)
                        .isNotIn(
                                CatalogStatus.EVENTS_MISMATCH, CatalogStatus.NOT_OWNER, CatalogStatus.VERSION_MISMATCH);
            }
        }
    }

    @Test
    void ownershipIsThatOfTheState() throws Exception {
        for (List<Step> steps : episodes) {
            Map<Item, String> lastStates = new HashMap<>();
            Set<Item> usedSeats = new HashSet<>();
            for (Step step : steps) {
                lastStates.putAll(step.after.seats());
                step.after
                        .carts()
                        .forEach(owned -> usedSeats.addAll(owned.cart().items()));
                for (Item seat : step.episode.listSeats()) {
                    // A query takes a millisecond, so most seats that no cart has had are left out.
                    if (!usedSeats.contains(seat) && step.timeMillis / 1_000 % 10 > 0) {
                        continue;
                    }
                    var request = GetOwnershipRequest.newBuilder()
                            .setEvent(seat.event())
                            .setSection(0)
                            .setSeat(seat.firstSeat())
                            .setAtMs(step.timeMillis);
                    Ownership ownership = new OwnershipFinder(request.build(), 1).findOwnership(replica.feed);
                    String actual = ownership.getState()
                            + (ownership.hasOwner()
                                    ? " " + ownership.getOwner() + " " + ownership.getExpiresAtMs()
                                    : "");
                    if (step.after.seats().containsKey(seat)
                            || !lastStates.get(seat).startsWith("HELD")) {
                        assertThat(actual).as("%s after %s", seat, step).isEqualTo(lastStates.get(seat));
                    } else {
                        assertThat(actual)
                                .as("%s, whose archiving has ended its hold, after %s", seat, step)
                                .isIn("FREE", "BLOCKED");
                    }
                }
            }
        }
    }

    @Test
    void seatFilterHasEveryCommandThatChangedTheSeat() throws Exception {
        for (List<Step> steps : episodes) {
            for (Item seat : steps.getFirst().episode.listSeats()) {
                var request = WatchRequest.newBuilder()
                        .setFailedCommands(WatchRequest.FailedCommands.FAILED_COMMANDS_NONE)
                        .setFilter(ChangeFilter.newBuilder()
                                .addEvents(seat.event())
                                .setSection(0)
                                .addSeats(seat.firstSeat()));
                List<String> requestIds =
                        FeedFixture.readBatches(
                                        replica.openReader(request, steps.getFirst().timeMillis * 1000 - 1), 100)
                                .stream()
                                .flatMap(batch -> CartColumnReader.listCatalogChanges(batch).stream())
                                .map(change -> change.getRequest().getRequestId())
                                .toList();
                for (Step step : steps) {
                    String after = step.after.seats().get(seat);
                    if (step.command != null
                            && after != null
                            && !after.equals(step.before.seats().get(seat))) {
                        assertThat(requestIds)
                                .as("%s in %s", seat, step)
                                .contains(createRequestId(step.timeMillis).toString());
                    }
                }
            }
        }
    }

    @Test
    void eachHoldThatNoCommandEndedHasOneNotice() throws Exception {
        List<String> expectedNotices = new ArrayList<>();
        for (List<Step> steps : episodes) {
            String openHold = null;
            for (Step step : steps) {
                if (step.action != READ && step.result instanceof CatalogResult.CartResult cart) {
                    if (step.action == HOLD && openHold != null) {
                        expectedNotices.add(openHold);
                    }
                    openHold = cart.state() == CartState.HELD
                            ? step.episode.cartId + " " + cart.expiresAtMs() + " " + createRequestId(step.timeMillis)
                            : null;
                } else if (step.action == IMPORT && step.hasSucceeded() && openHold != null) {
                    expectedNotices.add(openHold);
                    openHold = null;
                }
            }
            if (openHold != null) {
                expectedNotices.add(openHold);
            }
        }
        FeedReader reader =
                replica.openReader(WatchRequest.newBuilder().setExpiriesMaxTtlMs(CartEpisode.MAX_TTL_MILLIS), 0);

        assertThat(FeedFixture.readBatches(reader, 100))
                .flatMap(batch -> batch.getExpiryNoticesList())
                .map(notice -> notice.getCartId() + " " + notice.getExpiresAtMs() + " " + notice.getRequestId())
                .hasSizeGreaterThan(50)
                .containsExactlyInAnyOrderElementsOf(expectedNotices);
    }

    /** A reader can have loaded its backup before the upgrade. */
    @ParameterizedTest
    @ValueSource(ints = {Epoch.FIRST_CLUSTER_VERSION, Epoch.SECOND_CLUSTER_VERSION})
    void readerHasTheStateAfterEachStep(int backupVersion) throws Exception {
        var inventory = new Inventory(1, CATALOG_SEATS);
        StateReplayer replayer = createReplayer(inventory, backupVersion);
        replayer.dropRequestIds();

        replaySteps(replayer, (step, _) -> assertState(inventory, step));
    }

    @Test
    void advancedBackupRestoresTheState() throws Exception {
        replaySteps(createReplayer(new Inventory(1, CATALOG_SEATS), Epoch.SECOND_CLUSTER_VERSION), (step, replayer) -> {
            if (step.timeMillis / 1_000 % 20 == 0) {
                var restored = new Inventory(1, CATALOG_SEATS);
                new CommandApplier(restored, FeedFixture.RETRY_WINDOW_MILLIS * 1000)
                        .restoreSnapshot(replayer.captureSnapshot());
                assertState(restored, step);
            }
        });
    }

    private StateReplayer createReplayer(Inventory inventory, int clusterVersion) {
        var header = BackupHeader.newBuilder()
                .setRetryWindowMs(FeedFixture.RETRY_WINDOW_MILLIS)
                .setClusterVersion(clusterVersion);
        return new StateReplayer(inventory, header.build(), emptyBackup);
    }

    private void replaySteps(StateReplayer replayer, BiConsumer<Step, StateReplayer> afterStep) throws Exception {
        for (Step step : listSteps()) {
            long throughMicros = step.timeMillis * 1000 + SECOND / 2;
            while (replayer.getCursorMicros() < throughMicros) {
                replayer.applyBlock(replica.feed
                        .readChanges(replayer.getCursorMicros())
                        .block()
                        .selectRange(0, throughMicros));
            }
            afterStep.accept(step, replayer);
        }
    }

    private static void assertState(Inventory inventory, Step step) {
        assertThat(step.episode.readState(inventory.getCatalog(), step.timeMillis))
                .as("%s", step)
                .isEqualTo(step.after);
    }
}
