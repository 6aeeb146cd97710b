package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.core.model.EpochState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.RetainedSums;
import io.seatlog.core.model.Seal;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotTest {
    /** Watermark 300, and commands 0 and 9 of coordinator 2's instance at 305. */
    private static final String COMMANDS_HEX = "ac02" + "01" + "02" + "05" + "02" + "0102";

    /** Version 2 adds the sums, here only 0 at checkpoint 0, and the partial sum 6 for checkpoint 250,000. */
    private static final String HEADER_HEX =
            "02" + COMMANDS_HEX + "00000100" + "0000000000000000" + "01" + "90a10f" + "0000000000000006";

    /** Version 3 adds the lineage, here one transfer from replica 4 at the watermark. */
    private static final String LINEAGE_HEADER_HEX =
            "03" + COMMANDS_HEX + "00000100" + "0000000000000000" + "0104ac02" + "01" + "90a10f" + "0000000000000006";

    /** Version 4 adds the retained sums, here none for replica 0 at checkpoint 250,000, and those above for replica 1 at 0. */
    private static final String RETAINED_HEADER_HEX = "04" + LINEAGE_HEADER_HEX.substring(2) + "02" + "90a10f00"
            + "0001" + "00000100" + "0000000000000000" + "00";

    /** Version 5 adds the opening and the closing seal, here neither, and the listener's state. */
    private static final String EPOCH_HEADER_HEX = "05" + RETAINED_HEADER_HEX.substring(2) + "000000";

    private static final byte[] APPLIER_PART = {7, 8};

    @Test
    void writesVersionFiveAndReadsAllVersions() {
        var executed = new TreeMap<>(Map.of(new InstanceId(2, 305), BitSet.valueOf(new long[] {1 | 1 << 9})));
        var snapshot = new Snapshot(
                300, executed, ResultSums.createEmpty(0), new TreeMap<>(Map.of(250_000L, 6L)), List.of(APPLIER_PART));

        var retainedSums = new RetainedSums(
                List.of(new RetainedSums.Range(250_000, null), new RetainedSums.Range(0, ResultSums.createEmpty(0))));
        Snapshot copy = new Snapshot(
                        300,
                        executed,
                        snapshot.resultSums(),
                        snapshot.partialSums(),
                        retainedSums,
                        EpochState.FIRST,
                        new byte[0],
                        List.of(APPLIER_PART))
                .recordTransfer(4);

        assertThat(copy.encodeParts()).containsExactly(HexFormat.of().parseHex(EPOCH_HEADER_HEX), APPLIER_PART);
        assertThat(decodeHeader(EPOCH_HEADER_HEX)).isEqualTo(copy);
        assertThat(decodeHeader(RETAINED_HEADER_HEX)).isEqualTo(copy);
        assertThat(decodeHeader(LINEAGE_HEADER_HEX)).isEqualTo(snapshot.recordTransfer(4));
        assertThat(decodeHeader(HEADER_HEX)).isEqualTo(snapshot);
        assertThat(decodeHeader("01" + COMMANDS_HEX))
                .isEqualTo(new Snapshot(
                        300, executed, ResultSums.createEmpty(250_000), new TreeMap<>(), List.of(APPLIER_PART)));
    }

    /** Release 0.5.0 must read a header of cluster version 1, and ignores its last bytes. */
    @ParameterizedTest
    @CsvSource({"05, 00", "06, 0202"})
    void instanceSumsFollowTheFieldsOfVersionFive(String versionHex, String openingSealHex) {
        // The opening seal precedes the closing seal and the listener's state.
        String hex = versionHex + EPOCH_HEADER_HEX.substring(2, EPOCH_HEADER_HEX.length() - 6) + openingSealHex + "0000"
                + "02" + "070a" + "ff".repeat(8) + "0105" + "00".repeat(8);

        Snapshot snapshot = decodeHeader(hex);

        assertThat(snapshot.retainedSums().instanceSums().sums())
                .isEqualTo(Map.of(new InstanceId(7, 10), -1L, new InstanceId(1, 15), 0L));
        assertThat(snapshot.encodeParts()).containsExactly(HexFormat.of().parseHex(hex), APPLIER_PART);
    }

    @Test
    void carriesBothSealsAndTheListenersState() {
        Epoch second = Epoch.createFirst(3, 1, 1)
                .createSuccessor()
                .withMembers(
                        List.of(
                                new Member(1),
                                new Member(2),
                                new Member(7, "é", "::1", 7000, Map.of("grpc_port", "7001"))),
                        1,
                        0)
                .withCapacity("seat_count", 1L << 40)
                .withStartMicros(250);
        Epoch third = second.createSuccessor().withClusterVersion(2).withStartMicros(500);
        var snapshot = new Snapshot(
                300,
                new TreeMap<>(),
                ResultSums.createEmpty(0),
                new TreeMap<>(),
                RetainedSums.EMPTY,
                new EpochState(new Seal(second, Map.of(1, 0L, 2, 4L)), new Seal(third, Map.of(7, 1L))),
                new byte[] {5, 6},
                List.of(APPLIER_PART));

        assertThat(Snapshot.decodeParts(snapshot.encodeParts()))
                .usingRecursiveComparison()
                .isEqualTo(snapshot);
    }

    @Test
    void sumsOfVersionOneStartAfterCommandsAboveWatermark() {
        assertThat(decodeHeader("01" + "ac02" + "01" + "02" + "90a10f" + "0101")
                        .resultSums()
                        .origin())
                .isEqualTo(500_000);
    }

    @Test
    void rejectsUnknownVersion() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> decodeHeader("07" + HEADER_HEX.substring(2)))
                .withMessage("snapshot has format version 7; this release reads versions 1 to 6");
    }

    @Test
    void rejectsMissingOrTruncatedHeader() {
        assertThatIllegalArgumentException().isThrownBy(() -> Snapshot.decodeParts(List.of()));
        for (String hex : List.of(HEADER_HEX, LINEAGE_HEADER_HEX, RETAINED_HEADER_HEX, EPOCH_HEADER_HEX)) {
            for (int length = 0; length < hex.length(); length += 2) {
                String truncated = hex.substring(0, length);
                assertThatIllegalArgumentException().isThrownBy(() -> decodeHeader(truncated));
            }
        }
    }

    @Test
    void rejectsLengthBeyondHeader() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> decodeHeader("01ac02010205" + "ffffffff07"))
                .withMessageContaining("count 2147483647");
    }

    private static Snapshot decodeHeader(String hex) {
        return Snapshot.decodeParts(List.of(HexFormat.of().parseHex(hex), APPLIER_PART));
    }
}
