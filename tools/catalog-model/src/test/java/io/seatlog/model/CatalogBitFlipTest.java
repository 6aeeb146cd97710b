package io.seatlog.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.state.Catalog;
import io.seatlog.command.CorruptedStateException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Flips one bit in any of the catalog's arrays, or in an event. Later commands, also after a restore, must get their result or throw. */
@Tag("slow")
class CatalogBitFlipTest {
    private static final int COMMAND_COUNT = 400;

    private record NumberField(Object event, Field field) {}

    @Test
    void aFlippedBitDecidesNoResult() throws ReflectiveOperationException {
        int stoppedCount = 0;
        for (long seed = 0; seed < 200; seed++) {
            try {
                runHistory(seed);
            } catch (CorruptedStateException _) {
                stoppedCount++;
            }
        }
        assertThat(stoppedCount).isGreaterThan(50);
    }

    private static void runHistory(long seed) throws ReflectiveOperationException {
        var random = new SplittableRandom(seed);
        var commands = new RandomCommands(random, 3_000);
        var model = new CatalogModel(RandomCommands.CATALOG_SEATS);
        var catalog = new Catalog(RandomCommands.CATALOG_SEATS);
        for (int index = 0; index < COMMAND_COUNT; index++) {
            long nowMs = 1_800_000_000_000L + 20L * index;
            if (index == COMMAND_COUNT / 3) {
                flipBit(catalog, random);
            } else if (index == 2 * COMMAND_COUNT / 3) {
                catalog.restoreSnapshot(catalog.captureSnapshot());
            }
            CatalogCommand command = commands.drawCommand(nowMs);
            CatalogResult expected = model.executeCommand(command, nowMs, nowMs);
            commands.recordResult(command, expected);
            CatalogResult actual = catalog.executeCommand(command, nowMs, nowMs);
            if (!actual.equals(expected)) {
                assertThat(actual).as("seed %d: %s", seed, command).isEqualTo(expected);
            }
        }
    }

    /** Draws the field first, so that small structures are hit as often as large ones, and prefers elements that are in use. */
    private static void flipBit(Catalog catalog, SplittableRandom random) throws ReflectiveOperationException {
        Map<String, List<Object>> arraysByField = new TreeMap<>();
        collectArrays(catalog, "", arraysByField, Collections.newSetFromMap(new IdentityHashMap<>()));
        List<Object> arrays = List.copyOf(arraysByField.values()).get(random.nextInt(arraysByField.size()));
        Object array = arrays.get(random.nextInt(arrays.size()));
        if (array instanceof NumberField(Object event, Field field)) {
            if (field.getType() == long.class) {
                field.setLong(event, field.getLong(event) ^ 1L << random.nextInt(Long.SIZE));
            } else {
                field.setInt(event, field.getInt(event) ^ 1 << random.nextInt(Integer.SIZE));
            }
            return;
        }
        int[] usedIndexes = IntStream.range(0, Array.getLength(array))
                .filter(index -> Array.getLong(array, index) != 0)
                .toArray();
        int index = usedIndexes.length > 0
                ? usedIndexes[random.nextInt(usedIndexes.length)]
                : random.nextInt(Array.getLength(array));
        switch (array) {
            case long[] longs -> longs[index] ^= 1L << random.nextInt(Long.SIZE);
            case int[] ints -> ints[index] ^= 1 << random.nextInt(Integer.SIZE);
            case short[] shorts -> shorts[index] ^= (short) (1 << random.nextInt(Short.SIZE));
            default -> ((byte[]) array)[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
    }

    private static void collectArrays(
            Object value, String fieldName, Map<String, List<Object>> arraysByField, Set<Object> visited)
            throws ReflectiveOperationException {
        if (value == null || !visited.add(value)) {
            return;
        }
        if (value instanceof Object[] || value instanceof List<?>) {
            for (Object element : value instanceof List<?> list ? list : Arrays.asList((Object[]) value)) {
                collectArrays(element, fieldName, arraysByField, visited);
            }
        } else if (value.getClass().isArray()) {
            if (Array.getLength(value) > 0) {
                arraysByField.computeIfAbsent(fieldName, _ -> new ArrayList<>()).add(value);
            }
        } else if (value.getClass().getPackage().equals(Catalog.class.getPackage())
                && !value.getClass().isHidden()) {
            for (Field field : value.getClass().getDeclaredFields()) {
                // A prefetch has no state of its own, and would dilute the sample.
                if (!Modifier.isStatic(field.getModifiers())
                        && !field.getType().getSimpleName().contains("Prefetch")) {
                    field.setAccessible(true);
                    collectArrays(field.get(value), field.toString(), arraysByField, visited);
                    if (value.getClass().getSimpleName().equals("Event")
                            && Modifier.isPrivate(field.getModifiers())
                            && field.getType().isPrimitive()) {
                        arraysByField
                                .computeIfAbsent(field.toString(), _ -> new ArrayList<>())
                                .add(new NumberField(value, field));
                    }
                }
            }
        }
    }
}
