package io.seatlog.client;

import io.seatlog.api.CartItem;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** How a command on an event or a cart ended, after the client's own retries. {@link SeatResult} has the rules of each. */
public sealed interface CatalogOutcome {
    /** The request as it was sent, with its ID. Pass it to {@link CatalogClient#submit} for a retry. */
    CatalogRequest request();

    /**
     * Returns this outcome if its status is {@code OK}.
     *
     * @throws UnsuccessfulCommandException otherwise
     */
    default Executed requireSuccess() {
        if (this instanceof Executed executed && executed.isSuccessful()) {
            return executed;
        }
        throw new UnsuccessfulCommandException(this);
    }

    /** The command is durable and ordered; its status says whether it changed anything. */
    record Executed(CatalogRequest request, CatalogResponse response) implements CatalogOutcome {
        public Status getStatus() {
            return response.getStatus();
        }

        public boolean isSuccessful() {
            return getStatus() == Status.OK;
        }

        /** Returns the time until the cart's hold expires by this machine's clock, which is negative afterwards. */
        public Optional<Duration> getRemainingTime() {
            return response.hasExpiresAtMs()
                    ? Optional.of(Duration.ofMillis(response.getExpiresAtMs() - System.currentTimeMillis()))
                    : Optional.empty();
        }

        /** See {@link SeatResult.Executed#isExpired}. */
        public boolean isExpired() {
            return getRemainingTime().filter(time -> time.toMillis() <= 0).isPresent();
        }

        /**
         * Returns the cart as this command has left it.
         *
         * @throws IllegalStateException unless this is a successful command on a cart
         */
        public CartRef getCart() {
            if (!isSuccessful()) {
                throw new IllegalStateException("status is " + getStatus() + "; expected OK");
            }
            return switch (request.getCommandCase()) {
                case HOLD ->
                    createRef(request.getHold().getCartId(), request.getHold().getOwner(), List.of());
                case EXTEND -> {
                    CatalogRequest.Extend cart = request.getExtend();
                    yield createRef(cart.getCartId(), cart.getOwner(), cart.getEventsList());
                }
                case RELEASE -> createRef(request.getRelease());
                case PURCHASE -> createRef(request.getPurchase());
                case REFUND -> createRef(request.getRefund());
                case TRANSFER -> {
                    CatalogRequest.Transfer cart = request.getTransfer();
                    yield createRef(cart.getCartId(), cart.getNewOwner(), cart.getEventsList());
                }
                case EXCHANGE -> {
                    CatalogRequest.Exchange cart = request.getExchange();
                    Set<Long> keptEvents = new LinkedHashSet<>(cart.getEventsList());
                    response.getFreedItemsList().forEach(item -> keptEvents.remove(item.getEvent()));
                    yield createRef(cart.getCartId(), cart.getOwner(), List.copyOf(keptEvents));
                }
                case SCAN -> {
                    CatalogRequest.Scan cart = request.getScan();
                    yield createRef(cart.getCartId(), cart.getOwner(), cart.getEventsList());
                }
                case READ_CART -> {
                    CatalogRequest.ReadCart cart = request.getReadCart();
                    yield createRef(cart.getCartId(), cart.getOwner(), cart.getEventsList());
                }
                default ->
                    throw new IllegalStateException(
                            "command is " + request.getCommandCase() + "; expected one on a cart");
            };
        }

        private CartRef createRef(CatalogRequest.ChangeCart cart) {
            return createRef(cart.getCartId(), cart.getOwner(), cart.getEventsList());
        }

        private CartRef createRef(long cartId, long owner, List<Long> keptEvents) {
            Set<Long> events = new LinkedHashSet<>(keptEvents);
            for (CartItem item : response.getItemsList()) {
                events.add(item.getEvent());
            }
            return new CartRef(cartId, owner, List.copyOf(events), response.getVersion());
        }
    }

    /**
     * No attempt of this call has executed or ever will.
     *
     * @param status {@code OVERLOADED} or {@code NO_QUORUM}
     */
    record Refused(CatalogRequest request, Status status, Duration retryDelay) implements CatalogOutcome {}

    /** The command may have executed, and may still execute. See {@link SeatResult.Unknown} for {@code status}. */
    record Unknown(CatalogRequest request, Status status) implements CatalogOutcome {
        public Unknown(CatalogRequest request) {
            this(request, Status.OUTCOME_UNKNOWN);
        }
    }

    /** Thrown by {@link #requireSuccess}. The command may still have executed, so check {@link #getOutcome}. */
    @SuppressWarnings("serial")
    final class UnsuccessfulCommandException extends RuntimeException {
        private final CatalogOutcome outcome;

        private UnsuccessfulCommandException(CatalogOutcome outcome) {
            super(outcome.toString());
            this.outcome = outcome;
        }

        public CatalogOutcome getOutcome() {
            return outcome;
        }
    }
}
