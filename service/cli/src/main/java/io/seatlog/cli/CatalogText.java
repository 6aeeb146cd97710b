package io.seatlog.cli;

import com.google.common.base.Splitter;
import com.google.protobuf.Message;
import io.seatlog.api.CartInfo;
import io.seatlog.api.CartItem;
import io.seatlog.api.CatalogResponse;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.server.catalog.CatalogJson;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The text forms of items, sections, carts and responses. An item is printed as it is typed. */
final class CatalogText {
    static final String ITEM_HELP = "EVENT:SECTION:COUNT for the best adjacent seats or general admission,"
            + " or EVENT:SECTION:COUNT@FIRST_SEAT.";

    private static final Pattern ITEM = Pattern.compile("(\\d+):(\\d+):(\\d+)(?:@(\\d+))?");
    private static final Pattern SECTION = Pattern.compile("general:(\\d+)|seated:(\\d+)(?::(\\d+))?|rows:([\\d,]+)");

    private CatalogText() {}

    static ObjectNode convertToJson(Message message) {
        return (ObjectNode) JsonMapper.shared().readTree(CatalogJson.formatMessage(message));
    }

    static String formatItems(List<CartItem> items) {
        return items.stream()
                .map(item -> item.getEvent() + ":" + item.getSection() + ":" + item.getCount()
                        + (item.hasFirstSeat() ? "@" + item.getFirstSeat() : ""))
                .collect(Collectors.joining(" "));
    }

    /** Describes all fields but the status and the expiry. */
    static String describeResponse(CatalogResponse response) {
        var text = new StringJoiner(", ");
        if (response.hasCartState() && !response.hasExpiresAtMs()) {
            text.add("cart " + response.getCartState());
        }
        if (response.hasFailedEvent() || response.hasEventState()) {
            text.add("event" + (response.hasFailedEvent() ? " " + response.getFailedEvent() : "")
                    + (response.hasEventState() ? " " + response.getEventState() : ""));
        }
        if (response.hasOpensAtMs()) {
            text.add("opens at " + Instant.ofEpochMilli(response.getOpensAtMs()));
        }
        if (response.hasFailedItem()) {
            text.add("item " + response.getFailedItem());
        }
        if (response.hasVersion()) {
            text.add("version " + response.getVersion());
        }
        if (response.getItemsCount() > 0) {
            text.add("items " + formatItems(response.getItemsList()));
        }
        if (response.getFreedItemsCount() > 0) {
            text.add("freed " + formatItems(response.getFreedItemsList()));
        }
        return text.toString();
    }

    static String describeCart(CartInfo cart) {
        var text = new StringJoiner(", ", "cart " + cart.getCartId() + ": ", "")
                .add(cart.getState().name())
                .add("version " + cart.getVersion());
        if (cart.hasExpiresAtMs()) {
            text.add("until " + Instant.ofEpochMilli(cart.getExpiresAtMs()));
        }
        if (cart.getItemsCount() > 0) {
            text.add("items " + formatItems(cart.getItemsList()));
        }
        List<Long> itemEvents =
                cart.getItemsList().stream().map(CartItem::getEvent).toList();
        if (!itemEvents.containsAll(cart.getEventsList())) {
            text.add("events " + cart.getEventsList());
        }
        if (cart.getScannedEventsCount() > 0) {
            text.add("scanned for " + cart.getScannedEventsList());
        }
        return text.toString();
    }

    private static <T> T convertValue(String text, Supplier<T> createValue) {
        try {
            return createValue.get();
        } catch (NumberFormatException _) {
            throw new TypeConversionException("'" + text + "' has a number that is missing or too large");
        } catch (IllegalArgumentException exception) {
            throw new TypeConversionException("in '" + text + "', " + exception.getMessage());
        }
    }

    static final class ItemConverter implements ITypeConverter<Item> {
        @Override
        public Item convert(String text) {
            Matcher item = ITEM.matcher(text);
            if (!item.matches()) {
                throw new TypeConversionException("'" + text + "' is not an item, expected " + ITEM_HELP);
            }
            return convertValue(
                    text,
                    () -> new Item(
                            Long.parseLong(item.group(1)),
                            Integer.parseInt(item.group(2)),
                            item.group(4) == null ? Item.NO_SEAT : Integer.parseInt(item.group(4)),
                            Integer.parseInt(item.group(3))));
        }
    }

    static final class SectionConverter implements ITypeConverter<Section> {
        static final String HELP = "seated:CAPACITY:ROW_LENGTH, rows:LENGTH,LENGTH,... or general:CAPACITY.";

        @Override
        public Section convert(String text) {
            Matcher section = SECTION.matcher(text.toLowerCase(Locale.ROOT));
            if (!section.matches()) {
                throw new TypeConversionException("'" + text + "' is not a section, expected " + HELP);
            }
            return convertValue(text, () -> {
                if (section.group(1) != null) {
                    return Section.createGeneral(Integer.parseInt(section.group(1)));
                }
                if (section.group(2) != null) {
                    int rowLength = section.group(3) == null ? 0 : Integer.parseInt(section.group(3));
                    return Section.createSeated(Integer.parseInt(section.group(2)), rowLength);
                }
                return Section.createSeated(Splitter.on(',')
                        .splitToStream(section.group(4))
                        .map(Integer::valueOf)
                        .toList());
            });
        }
    }

    /** Converts to Unix milliseconds. */
    static final class TimeConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            try {
                return OffsetDateTime.parse(text).toInstant().toEpochMilli();
            } catch (DateTimeParseException | ArithmeticException _) {
                throw new TypeConversionException(
                        "'" + text + "' is not a time with an offset, such as 2027-03-01T10:00+01:00");
            }
        }
    }
}
