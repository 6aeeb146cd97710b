package io.seatlog.client;

import io.seatlog.api.CartInfo;
import io.seatlog.api.CartItem;
import io.seatlog.api.CartPage;
import io.seatlog.api.CatalogGrpc;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.CatalogViewsGrpc;
import io.seatlog.api.EventInfo;
import io.seatlog.api.GetEventRequest;
import io.seatlog.api.GetSectionMapRequest;
import io.seatlog.api.ListCartsRequest;
import io.seatlog.api.SectionLayout;
import io.seatlog.api.SectionMapInfo;
import io.seatlog.api.Status;
import io.seatlog.client.internal.CatalogClientCore;
import io.seatlog.client.internal.PendingBatch;
import io.seatlog.client.internal.ReplicaSet;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The client for events and carts. It is thread-safe; share one per process. It fails over, limits its calls and completes
 * its futures like {@link SeatClient}.
 *
 * <p>A change of an event names the {@code version} that the event must have, so that a late repetition cannot undo a later
 * change; 0 matches any. A read of something that does not exist fails with the gRPC code NOT_FOUND.
 */
public final class CatalogClient implements AutoCloseable {
    /** The default retry window: a hold may execute for as long as its request ID is valid. */
    private static final long HOLD_VALIDITY_MILLIS = 60_000;

    private final CallTable<CatalogBatchClient, CatalogResponse> calls;

    /** Starts to connect to all endpoints and returns at once. */
    public CatalogClient(ClientOptions options) {
        calls = new CallTable<>(
                options,
                CatalogClientCore.createResult(Status.OVERLOADED, PendingBatch.LOCAL_RETRY_DELAY_MILLIS),
                table -> new CatalogBatchClient(
                        options, new FutureCompleter(table), ReplicaSet.Order.MEASURED_ROUND_TRIP));
    }

    /** Returns false if no replica is ready after {@code timeout}. Calls made earlier work too. */
    public boolean awaitConnected(Duration timeout) throws InterruptedException {
        return calls.client.awaitConnected(timeout);
    }

    /** Creates an open event without a ticket limit. */
    public CompletableFuture<CatalogOutcome> createEvent(long eventId, SectionLayout... sections) {
        return createEvent(CatalogRequest.CreateEvent.newBuilder()
                .setEventId(eventId)
                .setState(EventInfo.State.OPEN)
                .addAllSections(List.of(sections))
                .build());
    }

    public CompletableFuture<CatalogOutcome> createEvent(CatalogRequest.CreateEvent event) {
        return submitNew(CatalogRequest.newBuilder().setCreateEvent(event));
    }

    public CompletableFuture<CatalogOutcome> openEvent(long eventId, long version) {
        return openEvent(eventId, version, Instant.EPOCH);
    }

    /** Closes the event until {@code opensAt}, when it opens by itself. */
    public CompletableFuture<CatalogOutcome> openEvent(long eventId, long version, Instant opensAt) {
        return submitNew(CatalogRequest.newBuilder()
                .setOpenEvent(CatalogRequest.OpenEvent.newBuilder()
                        .setEventId(eventId)
                        .setVersion(version)
                        .setOpensAtMs(opensAt.toEpochMilli())));
    }

    /** Stops new allocations. */
    public CompletableFuture<CatalogOutcome> closeEvent(long eventId, long version) {
        return submitNew(CatalogRequest.newBuilder().setCloseEvent(buildEventChange(eventId, version)));
    }

    /** Afterwards only releases and refunds succeed. */
    public CompletableFuture<CatalogOutcome> cancelEvent(long eventId, long version) {
        return submitNew(CatalogRequest.newBuilder().setCancelEvent(buildEventChange(eventId, version)));
    }

    /** Afterwards nothing changes the event, and its memory is freed. */
    public CompletableFuture<CatalogOutcome> archiveEvent(long eventId, long version) {
        return submitNew(CatalogRequest.newBuilder().setArchiveEvent(buildEventChange(eventId, version)));
    }

    /** Reads the event's state and version linearizably. */
    public CompletableFuture<CatalogOutcome> readEventVersion(long eventId) {
        return submitNew(CatalogRequest.newBuilder()
                .setReadEvent(CatalogRequest.ReadEvent.newBuilder().setEventId(eventId)));
    }

    /** Reserves free seats for the holds that name {@code channel}. */
    public CompletableFuture<CatalogOutcome> blockSeats(long eventId, long version, String channel, CartItem... items) {
        return submitNew(CatalogRequest.newBuilder().setBlock(buildChannelChange(eventId, version, channel, items)));
    }

    public CompletableFuture<CatalogOutcome> unblockSeats(
            long eventId, long version, String channel, CartItem... items) {
        return submitNew(CatalogRequest.newBuilder().setUnblock(buildChannelChange(eventId, version, channel, items)));
    }

    /** Drops the counts of a limit group whose events are all archived. */
    public CompletableFuture<CatalogOutcome> retireLimitGroup(long limitGroup) {
        return submitNew(CatalogRequest.newBuilder()
                .setRetireLimitGroup(
                        CatalogRequest.RetireLimitGroup.newBuilder().setLimitGroup(limitGroup)));
    }

    /** Creates carts that were sold elsewhere. Each has its own status in the response. */
    public CompletableFuture<CatalogOutcome> importCarts(List<CatalogRequest.SoldCart> carts) {
        return submitNew(CatalogRequest.newBuilder()
                .setImportCarts(CatalogRequest.ImportCarts.newBuilder().addAllCarts(carts)));
    }

    /** Creates a cart that holds all of {@code items} for at least {@code ttl} from this call, or none of them. */
    public CompletableFuture<CatalogOutcome> holdCart(long cartId, long owner, Duration ttl, CartItem... items) {
        return holdCart(cartId, owner, ttl, "", items);
    }

    /** Like {@link #holdCart(long, long, Duration, CartItem...)}, from the seats that are blocked for {@code channel}. */
    public CompletableFuture<CatalogOutcome> holdCart(
            long cartId, long owner, Duration ttl, String channel, CartItem... items) {
        return submitNew(CatalogRequest.newBuilder()
                .setHold(CatalogRequest.Hold.newBuilder()
                        .setCartId(cartId)
                        .setOwner(owner)
                        .setTtlMs(TimeUnit.MILLISECONDS.convert(ttl))
                        .setChannel(channel)
                        .addAllItems(List.of(items))));
    }

    /** Makes the hold last for at least {@code ttl} from this call, if the cart still has its version. */
    public CompletableFuture<CatalogOutcome> extendCart(CartRef cart, Duration ttl) {
        return submitNew(CatalogRequest.newBuilder()
                .setExtend(CatalogRequest.Extend.newBuilder()
                        .setCartId(cart.cartId())
                        .setOwner(cart.owner())
                        .addAllEvents(cart.events())
                        .setVersion(cart.version())
                        .setTtlMs(TimeUnit.MILLISECONDS.convert(ttl))));
    }

    public CompletableFuture<CatalogOutcome> releaseCart(CartRef cart) {
        return submitNew(CatalogRequest.newBuilder().setRelease(buildCartChange(cart)));
    }

    public CompletableFuture<CatalogOutcome> purchaseCart(CartRef cart) {
        return submitNew(CatalogRequest.newBuilder().setPurchase(buildCartChange(cart)));
    }

    /** Frees the items of a sold cart that are neither scanned nor archived. */
    public CompletableFuture<CatalogOutcome> refundCart(CartRef cart) {
        return submitNew(CatalogRequest.newBuilder().setRefund(buildCartChange(cart)));
    }

    /** Gives a sold cart to {@code newOwner}, if it still has its version. */
    public CompletableFuture<CatalogOutcome> transferCart(CartRef cart, long newOwner) {
        return submitNew(CatalogRequest.newBuilder()
                .setTransfer(CatalogRequest.Transfer.newBuilder()
                        .setCartId(cart.cartId())
                        .setOwner(cart.owner())
                        .addAllEvents(cart.events())
                        .setVersion(cart.version())
                        .setNewOwner(newOwner)));
    }

    /** Replaces the items of a held or sold cart, if it still has its version. */
    public CompletableFuture<CatalogOutcome> exchangeCart(CartRef cart, CartItem... items) {
        return exchangeCart(cart, "", items);
    }

    public CompletableFuture<CatalogOutcome> exchangeCart(CartRef cart, String channel, CartItem... items) {
        return submitNew(CatalogRequest.newBuilder()
                .setExchange(CatalogRequest.Exchange.newBuilder()
                        .setCartId(cart.cartId())
                        .setOwner(cart.owner())
                        .addAllEvents(cart.events())
                        .setVersion(cart.version())
                        .setChannel(channel)
                        .addAllItems(List.of(items))));
    }

    /** Admits a sold cart to {@code event}, once. */
    public CompletableFuture<CatalogOutcome> scanCart(CartRef cart, long event) {
        return submitNew(CatalogRequest.newBuilder()
                .setScan(CatalogRequest.Scan.newBuilder()
                        .setCartId(cart.cartId())
                        .setOwner(cart.owner())
                        .addAllEvents(cart.events())
                        .setEvent(event)));
    }

    /**
     * Runs {@code request} at most once per request ID, and under a new one if it has none. To survive a restart of the
     * application, set an ID from {@link RequestIds#createRequestId}, and save the request before this call.
     *
     * <p>A hold without {@code not_after_ms} gets the time of its request ID plus 60 s.
     *
     * @throws IllegalStateException if the client is closed
     */
    public CompletableFuture<CatalogOutcome> submit(CatalogRequest request) {
        if (request.getRequestId().isEmpty()) {
            return submitNew(request.toBuilder());
        }
        try {
            return submitRequest(RequestIds.parseRequestId(request.getRequestId()), request.toBuilder());
        } catch (IllegalArgumentException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    /** Reads a cart linearizably. The version of {@code cart} is ignored. */
    public CompletableFuture<CartInfo> getCart(CartRef cart) {
        return calls.startRead(
                CatalogGrpc.getGetCartMethod(),
                CatalogRequest.ReadCart.newBuilder()
                        .setCartId(cart.cartId())
                        .setOwner(cart.owner())
                        .addAllEvents(cart.events())
                        .build());
    }

    /** Reads an event from the nearest replica's own state, which may be stale, as do the methods below. */
    public CompletableFuture<EventInfo> getEvent(long eventId) {
        return getEvent(GetEventRequest.newBuilder().setEventId(eventId).build());
    }

    public CompletableFuture<EventInfo> getEvent(GetEventRequest request) {
        return calls.startRead(CatalogViewsGrpc.getGetEventMethod(), request);
    }

    /** {@link CatalogValues#getAvailability} decodes the map. */
    public CompletableFuture<SectionMapInfo> getSectionMap(long eventId, int section) {
        return getSectionMap(GetSectionMapRequest.newBuilder()
                .setEventId(eventId)
                .setSection(section)
                .build());
    }

    public CompletableFuture<SectionMapInfo> getSectionMap(GetSectionMapRequest request) {
        return calls.startRead(CatalogViewsGrpc.getGetSectionMapMethod(), request);
    }

    /** @param after 0, or the {@code next_after} of the previous page */
    public CompletableFuture<CartPage> listCarts(long owner, long after) {
        return listCarts(
                ListCartsRequest.newBuilder().setOwner(owner).setAfter(after).build());
    }

    public CompletableFuture<CartPage> listCarts(ListCartsRequest request) {
        return calls.startRead(CatalogViewsGrpc.getListCartsMethod(), request);
    }

    /** Closes the connections without waiting. Incomplete commands end as unknown, or as refused if never sent. */
    @Override
    public void close() {
        calls.close();
    }

    private CompletableFuture<CatalogOutcome> submitNew(CatalogRequest.Builder request) {
        return submitRequest(RequestIds.createRequestId(), request);
    }

    private CompletableFuture<CatalogOutcome> submitRequest(UUID requestId, CatalogRequest.Builder builder) {
        if (builder.hasHold() && builder.getHold().getNotAfterMs() == 0) {
            builder.getHoldBuilder().setNotAfterMs(RequestIds.getUnixMillis(requestId) + HOLD_VALIDITY_MILLIS);
        }
        CatalogRequest command = builder.clearRequestId().build();
        return calls.submitCall(
                requestId,
                tag -> calls.client.submit(
                        tag, requestId.getMostSignificantBits(), requestId.getLeastSignificantBits(), command),
                response -> createOutcome(
                        command.toBuilder().setRequestId(requestId.toString()).build(), response));
    }

    private static CatalogOutcome createOutcome(CatalogRequest request, CatalogResponse response) {
        if (Statuses.isRefused(response.getStatus())) {
            return new CatalogOutcome.Refused(
                    request, response.getStatus(), Duration.ofMillis(response.getRetryAfterMs()));
        }
        if (Statuses.isRequestIdUnusable(response.getStatus())) {
            return new CatalogOutcome.Unknown(request, response.getStatus());
        }
        return Statuses.isExecuted(response.getStatus())
                ? new CatalogOutcome.Executed(request, response)
                : new CatalogOutcome.Unknown(request);
    }

    /** It names no version: the cart's state already makes a repetition fail, with a status that says why. */
    private static CatalogRequest.ChangeCart.Builder buildCartChange(CartRef cart) {
        return CatalogRequest.ChangeCart.newBuilder()
                .setCartId(cart.cartId())
                .setOwner(cart.owner())
                .addAllEvents(cart.events());
    }

    private static CatalogRequest.ChangeEvent.Builder buildEventChange(long eventId, long version) {
        return CatalogRequest.ChangeEvent.newBuilder().setEventId(eventId).setVersion(version);
    }

    private static CatalogRequest.ChangeChannel.Builder buildChannelChange(
            long eventId, long version, String channel, CartItem... items) {
        return CatalogRequest.ChangeChannel.newBuilder()
                .setEventId(eventId)
                .setVersion(version)
                .setChannel(channel)
                .addAllItems(List.of(items));
    }

    private record FutureCompleter(CallTable<?, CatalogResponse> calls) implements CatalogResultHandler {
        @Override
        public void onResult(long tag, CatalogResponse response, int attemptCount) {
            calls.completeCall(tag, response);
        }

        @Override
        public void onInvalid(long tag, String message, int attemptCount) {
            calls.failInvalidCall(tag, message);
        }

        @Override
        public void onAccessDenied(long tag, String message) {
            calls.failDeniedCall(tag, message);
        }
    }
}
