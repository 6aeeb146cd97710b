package io.seatlog.catalog;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The encodings that commands and results share. Malformed input throws IllegalArgumentException. */
final class Fields {
    static final int MAX_ID_BYTES = 9;

    /** The longest encoding of an item with one seat: event, section, first seat and count. */
    static final int MAX_SINGLE_SEAT_ITEM_BYTES = MAX_ID_BYTES + 2 + 3 + 1;

    private Fields() {}

    static int readInt(ByteReader input) {
        long value = input.readVarint();
        Checks.checkRange("varint", value, 0, Integer.MAX_VALUE);
        return (int) value;
    }

    static <T> T getConstant(T[] constants, int ordinal, String field) {
        Checks.checkRange(field, ordinal, 0, constants.length - 1);
        return constants[ordinal];
    }

    static <T> void writeList(ByteWriter output, List<T> elements, BiConsumer<ByteWriter, T> writeElement) {
        output.writeVarint(elements.size());
        for (int index = 0; index < elements.size(); index++) {
            writeElement.accept(output, elements.get(index));
        }
    }

    static <T> List<T> readList(ByteReader input, Function<ByteReader, T> readElement) {
        int count = input.readCount();
        if (count == 0) {
            return List.of();
        }
        List<T> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(readElement.apply(input));
        }
        return List.copyOf(elements);
    }

    static void writeIds(ByteWriter output, List<Long> source) {
        IdList ids = IdList.copyOf(source);
        output.writeVarint(ids.size());
        for (int index = 0; index < ids.size(); index++) {
            output.writeVarint(ids.getLong(index));
        }
    }

    static List<Long> readIds(ByteReader input) {
        int count = input.readCount();
        if (count == 1) {
            return IdList.wrap(input.readVarint());
        }
        long[] ids = new long[count];
        for (int index = 0; index < ids.length; index++) {
            ids[index] = input.readVarint();
        }
        return IdList.wrap(ids);
    }

    static void writeItems(ByteWriter output, List<Item> items) {
        output.writeVarint(items.size());
        for (int index = 0; index < items.size(); index++) {
            Item item = items.get(index);
            writeItem(output, item.event(), item.section(), item.firstSeat(), item.count());
        }
    }

    static void writeItem(ByteWriter output, long event, int section, int firstSeat, int count) {
        output.writeVarint(event);
        int seatField = firstSeat + 1;
        if ((section | count | seatField >>> 7) >>> 7 != 0) {
            output.writeVarint(section);
            output.writeVarint(firstSeat + 1L);
            output.writeVarint(count);
            return;
        }
        // The same three varints in one write, without a branch on the seat's length.
        int secondByteCount = Math.min(1, seatField >>> 7);
        int seatBytes = ((seatField & 0x7F) | secondByteCount << 7) << (Byte.SIZE * secondByteCount) | seatField >>> 7;
        output.writeUnsigned(
                (section << (Byte.SIZE + Byte.SIZE * secondByteCount) | seatBytes) << Byte.SIZE | count,
                3 + secondByteCount);
    }

    static List<Item> readItems(ByteReader input) {
        int count = input.readCount();
        if (count == 1) {
            return List.of(readItem(input));
        }
        var items = new Item[count];
        for (int index = 0; index < count; index++) {
            items[index] = readItem(input);
        }
        return List.of(items);
    }

    private static Item readItem(ByteReader input) {
        return new Item(input.readVarint(), readInt(input), readInt(input) - 1, readInt(input));
    }

    static void checkEnd(ByteReader input) {
        if (input.getRemaining() != 0) {
            throw new IllegalArgumentException(input.getRemaining() + " bytes follow the last field");
        }
    }
}
