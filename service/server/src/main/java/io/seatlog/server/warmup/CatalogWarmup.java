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
import io.seatlog.mapping.RequestMapper;
import io.seatlog.server.submission.RequestIds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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
        }
        long notAfterMs = random.nextBoolean() ? 0 : System.currentTimeMillis() + 2_000;
        commands.add(new CatalogCommand.Hold(
                idBase + ++cartCount, chooseOwner(), 1L << random.nextInt(4, 14), "", notAfterMs, chooseItems()));
    }

    private void addNextCommand(CatalogCommand command, CatalogResponse response, List<CatalogCommand> commands) {
        if (!(command instanceof CatalogCommand.CartCommand cart) || random.nextInt(4) == 0) {
            return;
        }
        long cartId = cart.cartId();
        long owner = command instanceof CatalogCommand.Transfer transfer ? transfer.newOwner() : cart.owner();
        List<Long> events =
                command instanceof CatalogCommand.Exchange exchange ? Item.listEvents(exchange.items()) : cart.events();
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
