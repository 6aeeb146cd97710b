package io.seatlog.cli.imports;

import io.seatlog.api.EventInfo;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.EventState;
import java.time.Instant;

/** Decides how an event reaches the state of its rows, without undoing what anybody else has decided. */
final class EventOpener {
    /**
     * The opening time of an event that awaits its carts. A resumed import recognizes its own events by it: blocking seats
     * keeps it, whereas opening and closing replace it.
     */
    static final long PENDING_OPENING_MS = CatalogLimits.MAX_TIME_MS;

    sealed interface Decision {}

    record Unchanged() implements Decision {}

    record Change(CatalogCommand.EventCommand command) implements Decision {}

    /** @param isFailure false if the rows have no state that it could contradict */
    record Difference(String description, boolean isFailure) implements Decision {}

    private EventOpener() {}

    static Decision decideChange(EventDraft draft, EventInfo event, long nowMs) {
        boolean isOpen = event.getState() == EventInfo.State.OPEN;
        boolean isClosedIndefinitely = event.getState() == EventInfo.State.CLOSED && !event.hasOpensAtMs();
        boolean isPending = event.getOpensAtMs() == PENDING_OPENING_MS;
        if (draft.getState() == EventState.CLOSED) {
            if (isPending) {
                return new Change(new CatalogCommand.CloseEvent(draft.eventId, event.getVersion()));
            }
            return isClosedIndefinitely ? new Unchanged() : describeDifference(event, "closed", "close");
        }
        long opensAtMs = draft.getOpensAtMs();
        boolean isExplicit = draft.getState() == EventState.OPEN || opensAtMs != 0;
        if (isPending || (isExplicit && isClosedIndefinitely && event.getVersion() == 1)) {
            return new Change(new CatalogCommand.OpenEvent(draft.eventId, event.getVersion(), opensAtMs));
        }
        if (isOpen ? opensAtMs <= nowMs : opensAtMs != 0 && opensAtMs == event.getOpensAtMs()) {
            return new Unchanged();
        }
        if (!isExplicit) {
            return new Difference("remains " + describeState(event) + ", since its rows have no state", false);
        }
        return describeDifference(
                event, opensAtMs == 0 ? "open" : "opens_at " + Instant.ofEpochMilli(opensAtMs), "open");
    }

    private static Difference describeDifference(EventInfo event, String expected, String subcommand) {
        return new Difference(
                "remains %s, although its rows say %s; change them, or use 'seatlog event %s'"
                        .formatted(describeState(event), expected, subcommand),
                true);
    }

    private static String describeState(EventInfo event) {
        return event.getState() + (event.hasOpensAtMs() ? " until " + Instant.ofEpochMilli(event.getOpensAtMs()) : "");
    }
}
