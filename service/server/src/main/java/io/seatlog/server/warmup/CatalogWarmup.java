package io.seatlog.server.warmup;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.CatalogGrpc;
import io.seatlog.api.CatalogRequestBatch;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.CatalogResponseBatch;
import io.seatlog.api.Status;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SoldCart;
import io.seatlog.mapping.RequestMapper;
import io.seatlog.server.submission.RequestIds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The part of the warm-up load that sells events. Each success on a cart leads to a random next command on it. Old events
 * are archived, which bounds the state.
 */
final class CatalogWarmup implements StreamObserver<CatalogResponseBatch> {
    private static final int MAX_IN_FLIGHT_COMMANDS = 4_000;
    private static final int MAX_HOLDS_PER_BATCH = 24;

    // Only a long batch on unrelated events executes in several lanes.
    private static final int BATCHES_PER_BURST = 100;
    private static final int BURST_HOLD_COUNT = 200;
    /** Takes several HTTP/2 frames, and several windows. */
    private static final int LONG_BURST_HOLD_COUNT = 800;

    private static final int BURST_EVENT_COUNT = 8;
    private static final long FIRST_BURST_ID = 1L << 31;

    private static final long FIRST_LIFECYCLE_ID = 1L << 30;
    private static final String CHANNEL = "warmup";
    private static final int COMMANDS_PER_REPETITION = 50;
    private static final int CARTS_PER_EVENT = 2_000;
    private static final int OPEN_EVENT_COUNT = 3;
    private static final int OWNER_COUNT = 3_000;
    private static final int SECTION_CAPACITY = 1_000;
    private static final int TICKET_LIMIT = 6;
    private static final List<Section> SECTIONS = List.of(
            Section.createSeated(SECTION_CAPACITY, 25),
            Section.createSeated(List.of(300, 30, 670)),
            Section.createGeneral(SECTION_CAPACITY));

    final Set<CatalogOperation> successfulOperations = EnumSet.noneOf(CatalogOperation.class);

    private final StreamObserver<CatalogRequestBatch> stream;
    private final Queue<CatalogResponseBatch> responses = new ConcurrentLinkedQueue<>();
    private final Map<Long, CatalogCommand> commandsBySequence = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom();
    /** Keeps the IDs of the clients apart. */
    private final long idBase = random.nextLong(1L << 20) << 32;

    private long cartCount;
    private long burstCartCount;
    private long sentCount;

    CatalogWarmup(Channel channel) {
        stream = CatalogGrpc.newStub(channel).submitStream(this);
    }

    void sendCommands() {
        List<CatalogCommand> commands = new ArrayList<>();
        for (CatalogResponseBatch batch = responses.poll(); batch != null; batch = responses.poll()) {
            for (int index = 0; index < batch.getSequencesCount(); index++) {
                CatalogCommand command = commandsBySequence.remove(batch.getSequences(index));
                if (command != null && batch.getStatuses(index) == Status.OK) {
                    successfulOperations.add(command.getOperation());
                    addNextCommand(command, batch.getResponses(index), commands);
                }
            }
        }
        if (commandsBySequence.size() < MAX_IN_FLIGHT_COMMANDS) {
            for (int count = random.nextInt(MAX_HOLDS_PER_BATCH); count > 0; count--) {
                addHold(commands);
            }
            if (random.nextInt(BATCHES_PER_BURST) == 0) {
                addBurst(commands);
            }
        }
        CatalogRequestBatch.Builder batch = CatalogRequestBatch.newBuilder().setFirstSequence(sentCount);
        var requestIds = ByteBuffer.allocate(commands.size() * RequestIds.BYTES);
        for (CatalogCommand command : commands) {
            UUID requestId = RequestIds.createRequestId(System.currentTimeMillis(), random);
            requestIds.putLong(requestId.getMostSignificantBits()).putLong(requestId.getLeastSignificantBits());
            batch.addRequests(RequestMapper.toRequest(command));
            commandsBySequence.put(sentCount++, command);
        }
        stream.onNext(batch.setRequestIds(ByteString.copyFrom(requestIds.flip()))
                .setPing(commands.isEmpty() ? 1 + sentCount : 0)
                .build());
    }

    private void addHold(List<CatalogCommand> commands) {
        if (cartCount % CARTS_PER_EVENT == 0) {
            long eventId = getNewestEvent();
            int ticketLimit = eventId % 2 == 0 ? TICKET_LIMIT : 0;
            commands.add(new CatalogCommand.CreateEvent(eventId, EventState.OPEN, 0, 0, ticketLimit, 0, SECTIONS));
            commands.add(new CatalogCommand.CloseEvent(eventId - OPEN_EVENT_COUNT, 0));
            commands.add(new CatalogCommand.ArchiveEvent(eventId - OPEN_EVENT_COUNT - 1, 0));
            addLifecycle(FIRST_LIFECYCLE_ID + idBase + 3 * (cartCount / CARTS_PER_EVENT), commands);
        }
        long notAfterMs = random.nextBoolean() ? 0 : System.currentTimeMillis() + 2_000;
        commands.add(new CatalogCommand.Hold(
                idBase + ++cartCount, chooseOwner(), 1L << random.nextInt(4, 14), "", notAfterMs, chooseItems()));
    }

    /** The first command of a kind during a sale would otherwise deoptimize the decoders and the executor. It uses three IDs. */
    private static void addLifecycle(long id, List<CatalogCommand> commands) {
        List<Item> blockedItems = List.of(Item.ofSeats(id, 1, 5, 10), Item.ofCount(id, 2, 20));
        List<Item> items = List.of(Item.ofCount(id, 1, 2));
        var lateHold = new CatalogCommand.Hold(id + 2, id, 1_000, items);
        Collections.addAll(
                commands,
                new CatalogCommand.CreateEvent(id, EventState.CLOSED, 0, id, TICKET_LIMIT, 0, SECTIONS),
                lateHold,
                new CatalogCommand.Block(id, 0, CHANNEL, blockedItems),
                new CatalogCommand.ImportCarts(List.of(new SoldCart(id, id, List.of(Item.ofSeats(id, 0, 0, 2))))),
                new CatalogCommand.OpenEvent(id, 0, 0),
                new CatalogCommand.Hold(id + 1, id, 1_000, CHANNEL, 0, items),
                new CatalogCommand.Unblock(id, 0, CHANNEL, blockedItems),
                new CatalogCommand.ReadEvent(id),
                new CatalogCommand.CancelEvent(id, 0),
                new CatalogCommand.Purchase(id + 1, id, List.of(id), 0),
                lateHold,
                new CatalogCommand.ArchiveEvent(id, 0),
                new CatalogCommand.RetireLimitGroup(id));
    }

    private void addBurst(List<CatalogCommand> commands) {
        long firstId = idBase + FIRST_BURST_ID;
        for (int index = 0; burstCartCount == 0 && index < BURST_EVENT_COUNT; index++) {
            commands.add(new CatalogCommand.CreateEvent(firstId + index, SECTIONS));
        }
        commands.add(new CatalogCommand.ReadEvent(firstId));
        int holdCount = random.nextInt(4) == 0 ? LONG_BURST_HOLD_COUNT : BURST_HOLD_COUNT;
        for (int count = 0; count < holdCount; count++) {
            long id = firstId + ++burstCartCount;
            // Half are on the first event.
            long event = firstId + Math.max(0, random.nextInt(-BURST_EVENT_COUNT, BURST_EVENT_COUNT));
            long notAfterMs = System.currentTimeMillis() + 2_000;
            commands.add(new CatalogCommand.Hold(id, id, 1_000, "", notAfterMs, List.of(chooseItem(event))));
        }
    }

    private void addNextCommand(CatalogCommand command, CatalogResponse response, List<CatalogCommand> commands) {
        if (!(command instanceof CatalogCommand.CartCommand cart) || random.nextInt(4) == 0) {
            return;
        }
        long cartId = cart.cartId();
        long owner = command instanceof CatalogCommand.Transfer transfer ? transfer.newOwner() : cart.owner();
        List<Long> events =
                command instanceof CatalogCommand.Exchange exchange ? Item.listEvents(exchange.items()) : cart.events();
        if (cartId > idBase + FIRST_BURST_ID) {
            if (command instanceof CatalogCommand.Hold) {
                commands.add(new CatalogCommand.Release(cartId, owner, events, 0));
            }
            return;
        }
        if (random.nextInt(COMMANDS_PER_REPETITION) == 0) {
            // Most repetitions fail, each kind in its own way.
            commands.add(command);
            return;
        }
        long version = response.getVersion();
        commands.add(
                switch (random.nextInt(10)) {
                    case 0 -> new CatalogCommand.Extend(cartId, owner, events, version, 1_000);
                    case 1, 2 -> new CatalogCommand.Release(cartId, owner, events, 0);
                    case 3 -> new CatalogCommand.Exchange(cartId, owner, events, version, "", chooseItems());
                    case 4 -> new CatalogCommand.ReadCart(cartId, owner, events);
                    default ->
                        response.hasExpiresAtMs()
                                ? new CatalogCommand.Purchase(cartId, owner, events, 0)
                                : chooseChangeOfSale(cartId, owner, events, version);
                });
    }

    private CatalogCommand chooseChangeOfSale(long cartId, long owner, List<Long> events, long version) {
        return switch (random.nextInt(3)) {
            case 0 -> new CatalogCommand.Refund(cartId, owner, events, 0);
            case 1 -> new CatalogCommand.Transfer(cartId, owner, events, version, owner + 1);
            default -> new CatalogCommand.Scan(cartId, owner, events, 0, events.getFirst());
        };
    }

    long getNewestEvent() {
        return idBase + 2 * OPEN_EVENT_COUNT + cartCount / CARTS_PER_EVENT;
    }

    private long chooseOwner() {
        return idBase + 1 + random.nextInt(OWNER_COUNT);
    }

    private List<Item> chooseItems() {
        long event = getNewestEvent() - random.nextInt(OPEN_EVENT_COUNT);
        return random.nextInt(10) == 0 ? List.of(chooseItem(event), chooseItem(event - 1)) : List.of(chooseItem(event));
    }

    private Item chooseItem(long event) {
        int section = random.nextInt(SECTIONS.size());
        int count = random.nextInt(1, 5);
        return section == SECTIONS.size() - 1 || random.nextBoolean()
                ? Item.ofCount(event, section, count)
                : Item.ofSeats(event, section, random.nextInt(SECTION_CAPACITY - count), count);
    }

    @Override
    public void onNext(CatalogResponseBatch batch) {
        responses.add(batch);
    }

    @Override
    public void onError(Throwable cause) {
        // Closing the channel cancels the stream.
    }

    @Override
    public void onCompleted() {}
}
