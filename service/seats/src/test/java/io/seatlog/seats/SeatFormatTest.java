package io.seatlog.seats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SeatFormatTest {
    private static final HexFormat HEX = HexFormat.of();

    /** Seat 1 is held by owner 42 until 256 ms. */
    private static InventoryDriver createDriver(int seatCount) {
        var driver = new InventoryDriver(new SeatInventory(seatCount));
        driver.runCommand(0, SeatOperation.HOLD, 42, 256, 1);
        return driver;
    }

    @ParameterizedTest
    @CsvSource({
        "HOLD, 082a0200, 09",
        "RELEASE, 092a, 00",
        "PURCHASE, 0a2a, 00",
        "EXTEND, 0b2a0200, 1000",
        "REFUND, 0c2a, 0c",
        "READ, 05, 01000000000000002a0100"
    })
    void writesGoldenPayloadAndResult(SeatOperation operation, String payloadHex, String resultHex) {
        var payload = new ByteWriter(0);
        SeatCommands.writePayload(payload, operation, 42, 512);

        assertThat(HEX.formatHex(payload.toByteArray())).isEqualTo(payloadHex);
        assertThat(HEX.formatHex(createDriver(2).runPayload(0, payload, 1))).isEqualTo(resultHex);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "07", "03000000000000002a", "010000000000000000000000000000000000"})
    void rejectsMalformedResult(String resultHex) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new SeatResult().decode(ByteReader.wrap(HEX.parseHex(resultHex))))
                .withMessageStartingWith("seat result has");
    }

    @Test
    void writesGoldenSnapshot() {
        assertThat(createDriver(2).inventory().captureSnapshot().stream().map(HEX::formatHex))
                .containsExactly("010201", "00".repeat(16) + "2a00000000000000" + "0001000000000000");
    }

    @Test
    void sharesUnchangedPagesAndOmitsUnwrittenOnes() {
        InventoryDriver driver = createDriver(3_000_000);
        driver.runCommand(0, SeatOperation.HOLD, 7, 100, 2_999_999);
        List<byte[]> first = driver.inventory().captureSnapshot();
        driver.runCommand(0, SeatOperation.HOLD, 7, 100, 1);
        driver.runCommand(0, SeatOperation.RELEASE, 7, 0, 2_999_999);

        List<byte[]> second = driver.inventory().captureSnapshot();

        assertThat(second).hasSize(3);
        assertThat(second.get(1)).isSameAs(first.get(1));
        assertThat(second.get(2)).isNotEqualTo(first.get(2));
    }

    @ParameterizedTest
    @CsvSource({
        "020201, format version is 2; expected 1",
        "010301, seatCount is 3; expected 2",
        "010201, page count 0; expected 1",
        "010201 00, page length 1; expected 32",
        "010202 00, part count 2; expected 1"
    })
    void rejectsIncompatibleSnapshotAndKeepsState(String partsHex, String expectedMessage) {
        SeatInventory inventory = createDriver(2).inventory();
        List<byte[]> parts =
                Arrays.stream(partsHex.split(" ")).map(HEX::parseHex).toList();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> inventory.restoreSnapshot(parts))
                .withMessageEndingWith(expectedMessage);
        assertThat(inventory.getStoredSeat(1).owner()).isEqualTo(42);
    }
}
