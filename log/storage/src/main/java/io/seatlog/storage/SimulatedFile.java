package io.seatlog.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** The content of one file of a {@link SimulatedDisk}, with an undo log of its unsynced changes. */
final class SimulatedFile {
    static final int SECTOR_BYTES = 512;

    private sealed interface Change {}

    private record Write(int offset, byte[] newBytes, byte[] oldBytes, int oldSize) implements Change {}

    private record Resize(int newSize, byte[] removedBytes, int oldSize) implements Change {}

    private enum WriteOutcome {
        KEPT,
        DROPPED,
        CUT_SHORT,
        ZERO_FILLED,
        SOME_SECTORS_KEPT
    }

    // Bytes past the end of the array are zero, so a large sparse file costs no memory.
    private byte[] content = new byte[0];
    private int size;
    private final List<Change> unsyncedChanges = new ArrayList<>();

    int getSize() {
        return size;
    }

    /** Returns the length of the file without its trailing zeros. */
    int getWrittenBytes() {
        int end = Math.min(size, content.length);
        while (end > 0 && content[end - 1] == 0) {
            end--;
        }
        return end;
    }

    void read(int offset, byte[] target, int targetIndex, int length) {
        int stored = Math.clamp((long) content.length - offset, 0, length);
        System.arraycopy(content, Math.min(offset, content.length), target, targetIndex, stored);
        Arrays.fill(target, targetIndex + stored, targetIndex + length, (byte) 0);
    }

    void write(int offset, byte[] bytes) {
        unsyncedChanges.add(new Write(offset, bytes, copyRange(offset, bytes.length), size));
        store(offset, bytes, 0, bytes.length);
    }

    void setSize(int newSize) {
        int removedLength = Math.max(0, Math.min(size, content.length) - newSize);
        unsyncedChanges.add(new Resize(newSize, copyRange(newSize, removedLength), size));
        resize(newSize);
    }

    void sync() {
        unsyncedChanges.clear();
    }

    void flipBit(long bitIndex) {
        int offset = Math.toIntExact(bitIndex / 8);
        byte[] bytes = copyRange(offset, 1);
        bytes[0] ^= (byte) (1 << (bitIndex % 8));
        store(offset, bytes, 0, 1);
    }

    /** Undoes all unsynced changes, then applies a random part of each. */
    void crash(SplittableRandom random) {
        for (Change change : unsyncedChanges.reversed()) {
            switch (change) {
                case Write write -> restore(write.offset(), write.oldBytes(), write.oldSize());
                case Resize resize -> restore(resize.newSize(), resize.removedBytes(), resize.oldSize());
            }
        }
        for (Change change : unsyncedChanges) {
            switch (change) {
                case Write write -> tearWrite(write.offset(), write.newBytes(), random);
                case Resize resize -> resize(random.nextBoolean() ? resize.newSize() : size);
            }
        }
        unsyncedChanges.clear();
    }

    SimulatedFile copy() {
        var copy = new SimulatedFile();
        copy.content = content.clone();
        copy.size = size;
        copy.unsyncedChanges.addAll(unsyncedChanges);
        return copy;
    }

    private void tearWrite(int offset, byte[] bytes, SplittableRandom random) {
        WriteOutcome[] outcomes = WriteOutcome.values();
        switch (outcomes[random.nextInt(outcomes.length)]) {
            case KEPT -> store(offset, bytes, 0, bytes.length);
            case DROPPED -> {}
            case CUT_SHORT -> store(offset, bytes, 0, random.nextInt(bytes.length + 1));
            case ZERO_FILLED -> {
                byte[] prefix = Arrays.copyOf(bytes, random.nextInt(bytes.length + 1));
                store(offset, Arrays.copyOf(prefix, bytes.length), 0, bytes.length);
            }
            case SOME_SECTORS_KEPT -> {
                for (int index = 0; index < bytes.length; index += SECTOR_BYTES) {
                    if (random.nextBoolean()) {
                        store(offset + index, bytes, index, SECTOR_BYTES);
                    }
                }
            }
        }
    }

    private void restore(int offset, byte[] oldBytes, int oldSize) {
        store(offset, oldBytes, 0, oldBytes.length);
        resize(oldSize);
    }

    private byte[] copyRange(int offset, int length) {
        byte[] bytes = new byte[length];
        read(offset, bytes, 0, length);
        return bytes;
    }

    private void store(int offset, byte[] source, int sourceIndex, int length) {
        if (length == 0) {
            return;
        }
        int end = offset + length;
        if (end > content.length) {
            content = Arrays.copyOf(content, Math.max(end, 2 * content.length));
        }
        System.arraycopy(source, sourceIndex, content, offset, length);
        size = Math.max(size, end);
    }

    private void resize(int newSize) {
        if (newSize < content.length) {
            Arrays.fill(content, newSize, content.length, (byte) 0);
        }
        size = newSize;
    }
}
