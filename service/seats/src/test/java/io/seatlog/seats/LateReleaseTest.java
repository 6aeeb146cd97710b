package io.seatlog.seats;

import static io.seatlog.seats.SeatOperation.HOLD;
import static io.seatlog.seats.SeatOperation.RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateReleaseTest {
    private final SeatInventory inventory = new SeatInventory(8);

    /** The second hold is at 100,200 ms, and the last release executes at 100,900 ms. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "delayed by 0.9 s, 100000, NOT_HELD",
        "delayed by 30 s, 70900, NOT_HELD",
        "repeated under a new ID, 100900, NOT_HELD",
        "valid, 100900, OK",
        "valid with an ID in whole seconds, 100000, OK",
        "valid with a clock that is 30 s behind, 70900, OK"
    })
    void releaseAfterASecondHold(String name, long requestMillis, SeatStatus expected) {
        runCommand(HOLD, 50_000, 50_000);
        runCommand(RELEASE, 100_100, 100_100);
        runCommand(HOLD, 100_200, 100_200);

        assertThat(runCommand(RELEASE, requestMillis, 100_900)).as(name).isEqualTo(expected);
    }

    private SeatStatus runCommand(SeatOperation operation, long requestMillis, long nowMillis) {
        var payload = new ByteWriter(8);
        SeatCommands.writePayload(payload, operation, 42, 600_000);
        var result = new ByteWriter(8);
        inventory.execute(
                new BatchReader()
                        .load(new BatchBuilder()
                                .addCommand(requestMillis << 16, 0, new long[] {1}, 1, payload)
                                .build()),
                nowMillis * 1000,
                result);
        return new SeatResult().decode(ByteReader.wrap(result.toByteArray())).getStatus();
    }
}
