package io.seatlog.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.SeatOperation;
import java.util.List;
import org.junit.jupiter.api.Test;

class IncrementalCaptureTest {
    private static final int SEAT_COUNT = 100;

    private final SeatInventory inventory = new SeatInventory(SEAT_COUNT);

    @Test
    void laterCaptureKeepsTheEarlierArraysAndRestoresTheState() {
        var capture = new IncrementalCapture(inventory);
        executeCommand(SeatOperation.HOLD, 3, 60_000);
        List<byte[]> first = capture.captureParts();
        executeCommand(SeatOperation.RELEASE, 3, 0);
        executeCommand(SeatOperation.HOLD, 4, 60_000);
        List<byte[]> second = capture.captureParts();

        var restored = new SeatInventory(SEAT_COUNT);
        restored.restoreSnapshot(second);

        assertThat(second).hasSize(2);
        assertThat(second.getFirst()).isSameAs(first.getFirst());
        assertThat(restored.packSeatStates(0, 8, 0)).containsExactly(0, 1);
    }

    private void executeCommand(SeatOperation operation, long seat, long ttlMillis) {
        var payload = new ByteWriter(32);
        SeatCommands.writePayload(payload, operation, 7, ttlMillis);
        var reader = new BatchReader()
                .load(new BatchBuilder()
                        .addCommand(0, 0, new long[] {seat}, 1, payload)
                        .build());
        inventory.execute(reader.moveTo(0), 0, new ByteWriter(32));
    }
}
