package io.seatlog.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CheckValuesTest {
    @Test
    void detectsEveryFlipOfOneOrTwoBits() {
        var random = new Random(1);
        for (int byteCount = 0; byteCount <= 25; byteCount++) {
            byte[] data = new byte[byteCount];
            if (byteCount % 2 == 1) {
                random.nextBytes(data);
            }
            int expected = computeCheck(data, byteCount);
            for (int first = 0; first < 8 * byteCount; first++) {
                for (int second = first; second < 8 * byteCount; second++) {
                    byte[] damaged = data.clone();
                    damaged[first / 8] ^= (byte) (1 << first % 8);
                    damaged[second / 8] ^= (byte) (second == first ? 0 : 1 << second % 8);
                    assertThat(computeCheck(damaged, byteCount)).isNotEqualTo(expected);
                }
            }
        }
    }

    @Test
    void dependsOnLengthButNotOnFollowingBytes() {
        byte[] data = new byte[32];
        new Random(2).nextBytes(data);
        for (int byteCount = 0; byteCount <= 24; byteCount++) {
            assertThat(computeCheck(data, byteCount))
                    .isEqualTo(computeCheck(Arrays.copyOf(data, byteCount), byteCount));
            assertThat(computeCheck(new byte[32], byteCount)).isNotEqualTo(computeCheck(new byte[32], byteCount + 1));
        }
    }

    @Test
    void removesOnlyCorrectCheck() {
        byte[] checked = CheckValues.appendCheck(new byte[] {1, 2, 3});
        assertThat(CheckValues.removeCheck(checked, "the header")).containsExactly(1, 2, 3);

        checked[1] = 0;
        for (byte[] damaged : new byte[][] {checked, new byte[7], new byte[3]}) {
            assertThatThrownBy(() -> CheckValues.removeCheck(damaged, "the header"))
                    .isInstanceOf(CorruptedStateException.class)
                    .hasMessageContaining("the header");
        }
    }

    private static int computeCheck(byte[] data, int byteCount) {
        return CheckValues.finishCheck(CheckValues.addBytes(CheckValues.startCheck(7), data, 0, byteCount));
    }
}
