package io.seatlog.core.model;

import static io.seatlog.core.model.ResultSums.CHECKPOINT_MICROS;
import static io.seatlog.core.model.ResultSums.NO_CHECKPOINT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResultSumsTest {
    /** Returns sums that grow by {@code increment} at each checkpoint. The bounds are checkpoint numbers. */
    private static ResultSums createSums(long origin, long through, long increment) {
        return ResultSums.createEmpty(origin * CHECKPOINT_MICROS)
                .appendEntries(
                        LongStream.rangeClosed(origin + 1, through)
                                .mapToObj(number ->
                                        new ResultSums.Entry(number * CHECKPOINT_MICROS, (number - origin) * increment))
                                .toList(),
                        through * CHECKPOINT_MICROS);
    }

    @Test
    void comparesAtLastCommonCheckpoint() {
        assertThat(createSums(0, 9, 1).findDifference(createSums(0, 4, 2))).isEqualTo(4 * CHECKPOINT_MICROS);
        assertThat(createSums(0, 9, 1).agreesThrough(createSums(0, 4, 1), 4 * CHECKPOINT_MICROS))
                .isTrue();
        assertThat(createSums(0, 9, 1).agreesThrough(createSums(0, 4, 1), 5 * CHECKPOINT_MICROS))
                .isFalse();
    }

    @Test
    void otherOriginOrDroppedCheckpointNeitherAgreesNorDiffers() {
        for (ResultSums other : new ResultSums[] {createSums(1, 9, 1), createSums(0, 5_000, 1)}) {
            assertThat(createSums(0, 9, 1).findDifference(other)).isEqualTo(NO_CHECKPOINT);
            assertThat(createSums(0, 9, 1).agreesThrough(other, 0)).isFalse();
        }
    }

    @Test
    void raisesOriginWithinAfterAndBeforeItsEntries() {
        assertThat(createSums(0, 9, 3).raiseOrigin(4 * CHECKPOINT_MICROS)).isEqualTo(createSums(4, 9, 3));
        assertThat(createSums(0, 9, 3).raiseOrigin(12 * CHECKPOINT_MICROS)).isEqualTo(createSums(12, 12, 3));
        assertThat(createSums(0, 5_000, 3).raiseOrigin(4 * CHECKPOINT_MICROS)).isEqualTo(createSums(5_000, 5_000, 3));
        assertThat(createSums(5, 9, 3).raiseOrigin(4 * CHECKPOINT_MICROS)).isEqualTo(createSums(5, 9, 3));
    }

    @Test
    void keepsEarlierReportsOnlyIfTheNewOneConfirmsThem() {
        ResultSums known = createSums(0, 9, 1);
        ResultSums differing = createSums(0, 11, 2).selectLastEntries(3);
        ResultSums disjoint = createSums(0, 12, 1).selectLastEntries(3);

        assertThat(known.mergeReport(createSums(0, 11, 1).selectLastEntries(3))).isEqualTo(createSums(0, 11, 1));
        assertThat(known.mergeReport(createSums(0, 5, 1))).isEqualTo(known);
        assertThat(known.mergeReport(differing)).isEqualTo(differing);
        assertThat(known.mergeReport(disjoint)).isEqualTo(disjoint);
    }
}
