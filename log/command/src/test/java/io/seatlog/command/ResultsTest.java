package io.seatlog.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultsTest {
    private static List<String> describeEntries(Results results) {
        return IntStream.range(0, results.getCount())
                .mapToObj(entry -> {
                    ByteReader result = results.readResult(entry, new ByteReader());
                    return results.getCommandIndex(entry) + " " + results.getOutcome(entry) + " "
                            + result.readUnsigned(result.getRemaining());
                })
                .toList();
    }

    @Test
    void selectsAndRenumbersSparseCommands() {
        var results = new Results(
                new int[] {1, 4, 5, 9}, new byte[] {0, 1, 2, 0}, new int[] {0, 1, 2, 2, 3}, new byte[] {11, 12, 13});

        Results selected = results.selectCommands(2, 7, 100);

        assertThat(describeEntries(selected)).containsExactly("102 DUPLICATE 12", "103 REQUEST_ID_CONFLICT 0");
        assertThat(describeEntries(selected.selectCommands(103, 50, 0))).containsExactly("0 REQUEST_ID_CONFLICT 0");
        assertThat(describeEntries(results.selectCommands(6, 3, 0))).isEmpty();
    }

    @Test
    void createsUniformOutcomes() {
        assertThat(describeEntries(Results.createUniform(IntStream.of(2, 7), Outcome.NO_QUORUM)))
                .containsExactly("2 NO_QUORUM 0", "7 NO_QUORUM 0");
    }
}
