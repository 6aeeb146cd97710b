package io.seatlog.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ThresholdsTest {
    @ParameterizedTest
    @CsvSource({"1, 0, 0, 1, 1", "3, 1, 1, 2, 2", "4, 1, 1, 3, 3", "5, 2, 2, 3, 3", "7, 3, 2, 4, 5", "9, 4, 3, 5, 6"})
    void choosesLargestTolerances(int n, int f, int e, int quorumSize, int fastQuorumSize) {
        Thresholds thresholds = Thresholds.createDefault(n);

        assertThat(thresholds).isEqualTo(new Thresholds(n, f, e));
        assertThat(thresholds.getQuorumSize()).isEqualTo(quorumSize);
        assertThat(thresholds.getFastQuorumSize()).isEqualTo(fastQuorumSize);
    }

    @ParameterizedTest
    @CsvSource({"4, 2, 1", "5, 1, 2", "7, 3, 3", "5, 2, -1", "5, -1, -1", "5, 2147483647, 2147483647"})
    void rejectsUnsafeCombination(int n, int f, int e) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Thresholds(n, f, e))
                .withMessageContaining("n=%d, f=%d, e=%d", n, f, e);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 16})
    void rejectsUnsupportedSize(int n) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Thresholds.createDefault(n))
                .withMessage("n must be from 1 to 15, but is " + n);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void computesSmallestIntersectionOfQuorumAndFastQuorum(int n) {
        Thresholds thresholds = Thresholds.createDefault(n);
        int smallestIntersection = IntStream.range(0, 1 << n)
                .filter(thresholds::isQuorum)
                .flatMap(quorum -> IntStream.range(0, 1 << n)
                        .filter(mask -> Integer.bitCount(mask) == thresholds.getFastQuorumSize())
                        .map(fastQuorum -> Integer.bitCount(quorum & fastQuorum)))
                .min()
                .orElseThrow();

        assertThat(thresholds.getMinimumWitnessCount()).isPositive().isEqualTo(smallestIntersection);
    }
}
