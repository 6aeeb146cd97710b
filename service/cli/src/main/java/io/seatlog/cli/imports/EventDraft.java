package io.seatlog.cli.imports;

import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SectionKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of one event, which may come in any order. */
final class EventDraft {
    final long eventId;

    private final Path file;
    private final long lineNumber;
    private final List<@Nullable Section> sections = new ArrayList<>(1);
    private @Nullable EventState state;
    private long opensAtMs;
    private long limitGroup;
    private long ticketLimit;

    EventDraft(ImportRows firstRow) {
        eventId = firstRow.getEventId();
        file = firstRow.file;
        lineNumber = firstRow.getLineNumber();
    }

    /** @param section the row's section, or an equal one */
    void addRow(ImportRows row, Section section) {
        int index = row.getSectionIndex();
        while (sections.size() <= index) {
            sections.add(null);
        }
        if (sections.set(index, section) != null) {
            throw row.createError("section is " + index + ", which event " + eventId + " has already");
        }
        ImportRows.EventSettings settings = row.getEventSettings();
        if (settings.state() != null) {
            if (state != null && state != settings.state()) {
                throw createConflict(row, "state", settings.state(), state);
            }
            state = settings.state();
        }
        opensAtMs = mergeValues(row, "opens_at", settings.opensAtMs(), opensAtMs);
        if (state == EventState.CLOSED && opensAtMs != 0) {
            throw row.createError("event " + eventId + " has the state closed and an opens_at; to open it at that time,"
                    + " leave state empty, and to keep it closed, opens_at");
        }
        limitGroup = mergeValues(row, "limit_group", settings.limitGroup(), limitGroup);
        ticketLimit = mergeValues(row, "ticket_limit", settings.ticketLimit(), ticketLimit);
    }

    private long mergeValues(ImportRows row, String column, long value, long earlierValue) {
        if (value != 0 && earlierValue != 0 && value != earlierValue) {
            throw createConflict(row, column, value, earlierValue);
        }
        return Math.max(value, earlierValue);
    }

    private IllegalArgumentException createConflict(ImportRows row, String column, Object value, Object earlierValue) {
        return row.createError(
                column + " is " + value + ", but an earlier row of event " + eventId + " has " + earlierValue);
    }

    /** The event starts closed, so that nobody buys a seat whose cart is not yet loaded. */
    CreateEvent buildCommand() {
        if (sections.contains(null)) {
            throw new IllegalArgumentException(describeLocation() + " has no section " + sections.indexOf(null)
                    + ", expected sections from 0 to " + (sections.size() - 1));
        }
        try {
            return new CreateEvent(
                    eventId,
                    EventState.CLOSED,
                    state == EventState.CLOSED ? 0 : EventOpener.PENDING_OPENING_MS,
                    limitGroup,
                    (int) ticketLimit,
                    0,
                    sections.stream().map(Objects::requireNonNull).toList());
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(describeLocation() + ": " + exception.getMessage(), exception);
        }
    }

    /** Returns null if no row has one. */
    @Nullable
    EventState getState() {
        return state;
    }

    long getOpensAtMs() {
        return opensAtMs;
    }

    boolean hasSection(int index) {
        return index < sections.size() && sections.get(index) != null;
    }

    /** Returns why {@code item} does not fit this event, or null. */
    @Nullable
    String findProblem(Item item) {
        if (!hasSection(item.section())) {
            return "section is " + item.section() + ", expected 0 to " + (sections.size() - 1) + " in event " + eventId;
        }
        Section section = Objects.requireNonNull(sections.get(item.section()));
        if (section.kind() == SectionKind.GENERAL) {
            return item.hasSeats()
                    ? "first_seat is " + item.firstSeat() + ", but general admission has no seats"
                    : null;
        }
        if (!item.hasSeats()) {
            return "first_seat is empty, expected a seat of section " + item.section() + " of event " + eventId;
        }
        return item.firstSeat() + item.count() <= section.capacity()
                ? null
                : "first_seat is " + item.firstSeat() + " and count is " + item.count() + ", expected seats from 0 to "
                        + (section.capacity() - 1);
    }

    String describeLocation() {
        return file + " line " + lineNumber + ": event " + eventId;
    }
}
