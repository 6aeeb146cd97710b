package io.seatlog.catalog;

import java.util.List;
import java.util.Optional;

/**
 * Stale reads of a catalog, from any thread while commands execute. A hold whose deadline is not after {@code nowMs}
 * counts as expired. A read throws {@link ExpensiveReadException} once it has used its {@link ReadBudget}.
 */
public interface CatalogView {
    /** Returns an event's state and counts. An archived event has no sections. */
    Optional<EventSummary> findEvent(long eventId, long nowMs, ReadBudget budget);

    default Optional<EventSummary> findEvent(long eventId, long nowMs) {
        return findEvent(eventId, nowMs, ReadBudget.createUnlimited());
    }

    /** Returns a section's seats; empty if the event is unknown or archived, or has no such section. */
    Optional<SectionMap> findSectionMap(long eventId, int section, long nowMs, ReadBudget budget);

    default Optional<SectionMap> findSectionMap(long eventId, int section, long nowMs) {
        return findSectionMap(eventId, section, nowMs, ReadBudget.createUnlimited());
    }

    /**
     * Returns up to {@code limit} held, sold and refunded carts of an owner, by ascending ID above {@code afterCartId}, and any further ones with the
     * last ID. Only cluster version 1 creates those.
     */
    List<CartSummary> listCarts(long owner, long afterCartId, int limit, long nowMs, ReadBudget budget);

    default List<CartSummary> listCarts(long owner, long afterCartId, int limit, long nowMs) {
        return listCarts(owner, afterCartId, limit, nowMs, ReadBudget.createUnlimited());
    }

    /** Returns a number that differs whenever the event or a section of it may have changed, other than by time. */
    long getChangeCount(long eventId);

    /** Whether the change with a number from {@link #getChangeCount} is still in progress, so that a read would wait for it. */
    boolean isChanging(long changeCount);

    /**
     * @param opensAtMs the time at which a closed event opens by itself, or 0
     * @param validUntilMs the next time at which a hold expires or the event opens, or {@link Long#MAX_VALUE}
     */
    record EventSummary(
            long eventId,
            EventState state,
            long version,
            long opensAtMs,
            long limitGroup,
            int ticketLimit,
            long validUntilMs,
            List<SectionSummary> sections) {}

    /** The three counts and {@code blockedCount}, the unsold and unheld seats of channels, add up to the capacity. */
    record SectionSummary(Section layout, int freeCount, int heldCount, int soldCount, int blockedCount) {}

    /**
     * @param states 2 bits per seat, the first seat in the lowest bits: 0 free, 1 held, 2 sold, 3 blocked; empty for
     *     general admission
     * @param validUntilMs as in {@link EventSummary}
     */
    record SectionMap(SectionSummary summary, byte[] states, long validUntilMs) {}

    /**
     * The other fields are those of a {@link CatalogResult.CartResult} after a read.
     *
     * @param events all that a command must name, also the archived ones
     */
    record CartSummary(
            long cartId,
            CartState state,
            long version,
            long expiresAtMs,
            List<Item> items,
            List<Long> scannedEvents,
            List<Long> events) {}
}
