package io.seatlog.applier;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Flips a bit, or zeroes a word, in the fields and arrays that are reachable from an object. */
final class MemoryFaults {
    private final List<String> fieldNames;
    private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    private final List<Consumer<Random>> faults = new ArrayList<>();

    private MemoryFaults(List<String> fieldNames) {
        this.fieldNames = fieldNames;
    }

    /** Damages one field with one of {@code fieldNames}, or one array that it holds. */
    static void injectFault(Object root, List<String> fieldNames, Random random) {
        var collector = new MemoryFaults(fieldNames);
        collector.collectFaults(root, false);
        collector.faults.get(random.nextInt(collector.faults.size())).accept(random);
    }

    static Object readField(Object owner, String fieldName) {
        try {
            Field field = owner.getClass().getDeclaredField(fieldName);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError(fieldName, exception);
        }
    }

    private void collectFaults(@Nullable Object object, boolean isSelected) {
        if (object == null) {
            return;
        }
        switch (object) {
            case byte[] bytes when isSelected && bytes.length > 0 -> faults.add(random -> damageBytes(bytes, random));
            case long[] words
            when isSelected && words.length > 0 ->
                faults.add(random -> {
                    int index = random.nextInt(words.length);
                    words[index] = random.nextInt(8) == 0 ? 0 : words[index] ^ (1L << random.nextInt(Long.SIZE));
                });
            case Object[] elements -> Arrays.stream(elements).forEach(element -> collectFaults(element, isSelected));
            case List<?> elements -> elements.forEach(element -> collectFaults(element, isSelected));
            case Map<?, ?> map -> map.values().forEach(value -> collectFaults(value, isSelected));
            default -> collectFieldFaults(object);
        }
    }

    private void collectFieldFaults(Object owner) {
        Class<?> type = owner.getClass();
        if (!type.getName().startsWith("io.seatlog.") || type.isHidden() || !visited.add(owner)) {
            return;
        }
        for (Field field : type.getDeclaredFields()) {
            if (Modifier.isStatic(field.getModifiers())) {
                continue;
            }
            boolean isSelected = fieldNames.contains(field.getName());
            if (!field.getType().isPrimitive()) {
                collectFaults(readField(owner, field.getName()), isSelected);
            } else if (isSelected) {
                faults.add(random -> flipFieldBit(owner, field, random));
            }
        }
    }

    private static void damageBytes(byte[] bytes, Random random) {
        int offset = random.nextInt(bytes.length);
        if (random.nextInt(8) == 0) {
            Arrays.fill(bytes, offset, Math.min(bytes.length, offset + 64), (byte) 0);
        } else {
            bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
    }

    private static void flipFieldBit(Object owner, Field field, Random random) {
        try {
            field.setAccessible(true);
            if (field.getType() == int.class) {
                field.setInt(owner, field.getInt(owner) ^ (1 << random.nextInt(Integer.SIZE)));
            } else {
                field.setLong(owner, field.getLong(owner) ^ (1L << random.nextInt(Long.SIZE)));
            }
        } catch (IllegalAccessException exception) {
            throw new LinkageError(field.getName(), exception);
        }
    }
}
