package io.seatlog.cli;

import io.seatlog.api.EventInfo;
import io.seatlog.api.SectionInfo;
import io.seatlog.api.SectionMapInfo;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.client.CatalogClient;
import io.seatlog.server.catalog.CatalogJson;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code seatlog event}. */
@Command(
        name = "event",
        description = "Create, change and read events.",
        subcommands = {
            EventCommands.Create.class,
            EventCommands.Open.class,
            EventCommands.Close.class,
            EventCommands.Cancel.class,
            EventCommands.Archive.class,
            EventCommands.Block.class,
            EventCommands.Unblock.class,
            EventCommands.RetireGroup.class,
            EventCommands.Get.class,
            EventCommands.ShowMap.class
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class EventCommands {
    private EventCommands() {}

    static final class EventId {
        @Parameters(index = "0", paramLabel = "EVENT", description = "A positive ID, which is never reused.")
        long id;
    }

    static final class Opening {
        @Option(
                names = "--opens-at",
                paramLabel = "TIME",
                converter = CatalogText.TimeConverter.class,
                description = "The event is closed until this time, such as 2027-03-01T10:00Z.")
        long unixMillis;
    }

    abstract static class Change extends CatalogRequestCommand {
        @Mixin
        EventId event;

        @Option(
                names = "--if-version",
                paramLabel = "N",
                description = "The version that the event must have, so that a repetition cannot undo a later change.")
        long version;
    }

    abstract static class ChannelChange extends Change {
        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "ITEM",
                converter = CatalogText.ItemConverter.class,
                description = "EVENT:SECTION:COUNT@FIRST_SEAT, or EVENT:SECTION:COUNT for general admission.")
        List<Item> items;

        @Option(names = "--channel", required = true, paramLabel = "NAME", description = "Such as press.")
        String channel;
    }

    @Command(name = "create", description = "Create an event.")
    static final class Create extends CatalogRequestCommand {
        @Mixin
        private EventId event;

        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "SECTION",
                converter = CatalogText.SectionConverter.class,
                description = CatalogText.SectionConverter.HELP)
        private List<Section> sections;

        @Option(names = "--closed", description = "Do not open it yet.")
        private boolean isClosed;

        @Mixin
        private Opening opening;

        @Option(names = "--ticket-limit", paramLabel = "N", description = "The most seats that one buyer may have.")
        private int ticketLimit;

        @Option(names = "--limit-group", paramLabel = "ID", description = "Share the limit with the group's events.")
        private long limitGroup;

        @Option(
                names = "--max-carts",
                paramLabel = "N",
                description = "How many carts it retains. Default: twice its capacity plus 1,000.")
        private int maxCarts;

        @Override
        CatalogCommand createCommand() {
            EventState state = isClosed ? EventState.CLOSED : EventState.OPEN;
            return new CatalogCommand.CreateEvent(
                    event.id, state, opening.unixMillis, limitGroup, ticketLimit, maxCarts, sections);
        }
    }

    @Command(name = "open", description = "Put an event on sale, now or at a set time.")
    static final class Open extends Change {
        @Mixin
        private Opening opening;

        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.OpenEvent(event.id, version, opening.unixMillis);
        }
    }

    @Command(name = "close", description = "Stop new holds.")
    static final class Close extends Change {
        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.CloseEvent(event.id, version);
        }
    }

    @Command(name = "cancel", description = "Allow only releases and refunds, permanently.")
    static final class Cancel extends Change {
        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.CancelEvent(event.id, version);
        }
    }

    @Command(name = "archive", description = "Drop an event's seats and carts, permanently.")
    static final class Archive extends Change {
        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.ArchiveEvent(event.id, version);
        }
    }

    @Command(name = "block", description = "Reserve free seats for a channel.")
    static final class Block extends ChannelChange {
        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.Block(event.id, version, channel, items);
        }
    }

    @Command(name = "unblock", description = "Return a channel's seats to general sale.")
    static final class Unblock extends ChannelChange {
        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.Unblock(event.id, version, channel, items);
        }
    }

    @Command(name = "retire-group", description = "Drop the counts of a limit group whose events are all archived.")
    static final class RetireGroup extends CatalogRequestCommand {
        @Parameters(paramLabel = "GROUP", description = "The limit group.")
        private long limitGroup;

        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.RetireLimitGroup(limitGroup);
        }
    }

    @Command(name = "get", description = "Show an event from one replica's state, which may be stale.")
    static final class Get extends ClientCommand {
        @Mixin
        private EventId event;

        @Override
        public Integer call() throws IOException {
            try (var client = new CatalogClient(connection.loadClientOptions())) {
                return printRead(
                        client.getEvent(event.id),
                        info -> output.printResult(describeEvent(info), CatalogText.convertToJson(info)));
            }
        }

        private static String describeEvent(EventInfo info) {
            var title = new StringJoiner(", ", "event " + info.getEventId() + ": ", "")
                    .add(info.getState().name())
                    .add("version " + info.getVersion());
            if (info.hasOpensAtMs()) {
                title.add("opens at " + Instant.ofEpochMilli(info.getOpensAtMs()));
            }
            if (info.hasTicketLimit()) {
                title.add("ticket limit " + info.getTicketLimit()
                        + (info.hasLimitGroup() ? " in group " + info.getLimitGroup() : ""));
            }
            return describeSections(title.toString(), info.getAsOfMs(), info.getSectionsList());
        }
    }

    @Command(name = "map", description = "Show a section's rows: F is free, H held, S sold and B blocked.")
    static final class ShowMap extends ClientCommand {
        @Mixin
        private EventId event;

        @Parameters(index = "1", paramLabel = "SECTION", description = "From 0 within the event.")
        private int section;

        @Override
        public Integer call() throws IOException {
            try (var client = new CatalogClient(connection.loadClientOptions())) {
                return printRead(
                        client.getSectionMap(event.id, section),
                        map -> output.printResult(describeMap(map), CatalogText.convertToJson(map)));
            }
        }

        private static String describeMap(SectionMapInfo map) {
            SectionInfo layout = map.getSummary();
            String summary = describeSections("event " + map.getEventId(), map.getAsOfMs(), List.of(layout));
            String letters = CatalogJson.formatSeatLetters(map);
            var rows = new TextTable("FIRST SEAT", "ROW");
            for (int row = 0, firstSeat = 0; firstSeat < letters.length(); row++) {
                int rowLength = layout.hasRowLength() ? layout.getRowLength() : layout.getRowLengths(row);
                rows.addRow(firstSeat, letters.substring(firstSeat, Math.min(firstSeat + rowLength, letters.length())));
                firstSeat += rowLength;
            }
            return letters.isEmpty() ? summary : summary + "\n" + rows;
        }
    }

    private static String describeSections(String title, long asOfMillis, List<SectionInfo> sections) {
        var table = new TextTable("SECTION", "KIND", "CAPACITY", "FREE", "HELD", "SOLD", "BLOCKED");
        for (SectionInfo section : sections) {
            table.addRow(
                    section.getSection(),
                    section.getKind(),
                    section.getCapacity(),
                    section.getFree(),
                    section.getHeld(),
                    section.getSold(),
                    section.getBlocked());
        }
        return title + ", as of " + Instant.ofEpochMilli(asOfMillis) + (sections.isEmpty() ? "" : "\n" + table);
    }
}
