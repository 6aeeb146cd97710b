package io.seatlog.seats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.RecordChunks;
import io.seatlog.command.RecordTable;
import io.seatlog.command.RestoreInProgressException;
import java.util.ArrayList;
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
                .containsExactly("0002" + "000005" + "02" + "0e548004" + "04eaec07");
    }

    @Test
    void restoresSnapshotWithoutCheckValues() {
        // Of 1,537 seats, the second and the fourth page of 512 are written.
        String heldSeat = "2a00000000000000" + "0001000000000000";
        List<byte[]> parts = List.of(
                HEX.parseHex("01810c0a"), HEX.parseHex(heldSeat + "00".repeat(511 * 16)), HEX.parseHex(heldSeat));
        var expected = new InventoryDriver(new SeatInventory(1537));
        expected.runCommand(0, SeatOperation.HOLD, 42, 256, 512, 1536);
        var inventory = new SeatInventory(1537);

        inventory.restoreSnapshot(parts);

        assertThat(inventory.captureSnapshot().toArray())
                .isEqualTo(expected.inventory().captureSnapshot().toArray());
    }

    @Test
    void writesOnlyChangedSeatsAndRestoresThemOverAnEarlierImage() {
        InventoryDriver driver = createDriver(3_000_000);
        driver.runCommand(0, SeatOperation.HOLD, 7, 100, 5, 2_999_999);
        List<byte[]> parts = new ArrayList<>(driver.inventory().captureSnapshot());
        var encoder = new RecordChunks(driver.inventory().getRecordTables());
        driver.inventory().getRecordTables().forEach(RecordTable::discardChanges);
        driver.runCommand(0, SeatOperation.HOLD, 7, 100, 1);
        driver.runCommand(0, SeatOperation.RELEASE, 7, 0, 2_999_999);
        driver.runCommand(0, SeatOperation.PURCHASE, 7, 0, 5);

        assertThat(encoder.writeChanges()).isTrue();
        assertThat(encoder.getByteCount()).isLessThan(16);
        parts.addAll(encoder.takeChunks());
        var restored = new SeatInventory(3_000_000);
        restored.restoreSnapshot(parts);

        assertThat(restored.getStoredSeat(2_999_999).state()).isEqualTo(SeatState.FREE);
        assertThat(restored.captureSnapshot().toArray())
                .isEqualTo(driver.inventory().captureSnapshot().toArray());
    }

    @Test
    void reportsNoSeatMapDuringARestore() {
        SeatInventory inventory = createDriver(2).inventory();
        inventory.getRecordTables().forEach(RecordTable::clearRecords);
        assertThatThrownBy(() -> inventory.packSeatStates(0, 2, 0)).isInstanceOf(RestoreInProgressException.class);

        inventory.finishRestore();
        assertThat(inventory.packSeatStates(0, 2, 0)).containsExactly(0);
    }

    @Test
    void rejectsRecordsOfAnotherSeatCount() {
        List<byte[]> parts = createDriver(3).inventory().captureSnapshot();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new SeatInventory(2).restoreSnapshot(parts))
                .withMessageEndingWith("seatCount is 3; expected at most 2");
    }

    @ParameterizedTest
    @CsvSource({
        "030201, format version is 3; expected 1",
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
