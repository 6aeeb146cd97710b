package io.seatlog.model;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Measures the objects that another one reaches, with 8 bytes per field and 16 per header. */
final class ObjectSizes {
    private static final int HEADER_BYTES = 16;
    private static final int NODE_BYTES = 56;

    private ObjectSizes() {}

    static long measureGraph(Object root) {
        Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Object> pending = new ArrayDeque<>(Set.of(root));
        long byteCount = 0;
        while (!pending.isEmpty()) {
            Object value = pending.pop();
            if (visited.add(value)) {
                byteCount += HEADER_BYTES + measureContent(value);
                listReferences(value).filter(Objects::nonNull).forEach(pending::push);
            }
        }
        return byteCount;
    }

    private static long measureContent(Object value) {
        return switch (value) {
            case byte[] bytes -> bytes.length;
            case short[] shorts -> (long) Short.BYTES * shorts.length;
            case int[] ints -> (long) Integer.BYTES * ints.length;
            case Map<?, ?> map -> (long) NODE_BYTES * map.size();
            case Set<?> set -> (long) NODE_BYTES * set.size();
            case Collection<?> collection -> (long) Long.BYTES * collection.size();
            default ->
                Long.BYTES
                        * (value.getClass().isArray()
                                ? Array.getLength(value)
                                : listFields(value).count());
        };
    }

    private static Stream<?> listReferences(Object value) {
        return switch (value) {
            case Object[] array -> Arrays.stream(array);
            case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
            case Collection<?> collection -> collection.stream();
            default ->
                listFields(value)
                        .filter(field -> !field.getType().isPrimitive() && field.trySetAccessible())
                        .flatMap(field -> readField(field, value));
        };
    }

    private static Stream<Field> listFields(Object value) {
        return Arrays.stream(value.getClass().getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()));
    }

    private static Stream<Object> readField(Field field, Object value) {
        try {
            return Stream.ofNullable(field.get(value));
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
