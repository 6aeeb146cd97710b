package io.seatlog.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeMarksTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 63, 64, 65, 4096, 4097, 300_000})
    void pollsLikeASortedSetWithWraparound(int slotCount) {
        var random = new SplittableRandom(slotCount);
        var marks = new ChangeMarks(slotCount);
        var expected = new TreeSet<Integer>();
        int previous = -1;
        for (int step = 0; step < 20_000; step++) {
            int choice = random.nextInt(1000);
            if (choice == 0) {
                marks.clearMarks();
                expected.clear();
            } else if (choice < 520) {
                int index = choice < 30 ? slotCount - 1 : random.nextInt(slotCount);
                assertThat(marks.isMarked(index)).isEqualTo(!expected.add(index));
                marks.markIndex(index);
            } else if (expected.isEmpty()) {
                assertThat(marks.pollIndex()).isEqualTo(-1);
            } else {
                previous = Objects.requireNonNullElse(expected.higher(previous), expected.first());
                expected.remove(previous);
                assertThat(marks.pollIndex()).isEqualTo(previous);
            }
            assertThat(marks.isEmpty()).isEqualTo(expected.isEmpty());
        }
    }

    @Test
    void reportsEachFlippedMark() throws ReflectiveOperationException {
        var wordsField = ChangeMarks.class.getDeclaredField("words");
        wordsField.setAccessible(true);
        for (int flippedIndex = 0; flippedIndex < 60; flippedIndex++) {
            var marks = new ChangeMarks(64);
            marks.markIndex(0);
            marks.markIndex(17);
            marks.markIndex(63);
            ((long[]) wordsField.get(marks))[0] ^= 1L << flippedIndex;

            assertThatThrownBy(() -> {
                        while (!marks.isEmpty()) {
                            marks.pollIndex();
                        }
                    })
                    .isInstanceOf(CorruptedStateException.class);
        }
    }
}
