package io.seatlog.server.backup;

import static io.seatlog.command.Outcome.DUPLICATE;
import static io.seatlog.command.Outcome.EXECUTED;
import static io.seatlog.command.Outcome.REQUEST_EXPIRED;
import static io.seatlog.command.Outcome.REQUEST_ID_CONFLICT;
import static io.seatlog.seats.SeatOperation.HOLD;
import static io.seatlog.seats.SeatOperation.PURCHASE;
import static io.seatlog.seats.SeatOperation.READ;
import static io.seatlog.seats.SeatOperation.REFUND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Range;
import com.google.common.io.Resources;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.applier.CommandApplier;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Outcome;
import io.seatlog.replica.Backup;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BackupRewinderTest {
    private static final int SEAT = 5;
    private static final long OWNER = 7;
    private static final BackupHeader HEADER = BackupHeader.newBuilder()
            .setClusterId(new UUID(1, 2).toString())
            .setSeatCount(16)
            .setRetryWindowMs(60_000)
            .build();
    private static final Instant NOW = Instant.parse("2100-01-01T00:00:00Z");
    private static final Instant FAST_TIME = NOW.plus(Duration.ofHours(10));

    @TempDir
    Path directory;

    private final SeatInventory inventory = new SeatInventory(HEADER.getSeatCount());
    private final CommandApplier applier = new CommandApplier(inventory, HEADER.getRetryWindowMs() * 1000);
    private int sequence;

    @Test
    void requestFromFastClockDoesNotExecuteAgainAfterRewinds() throws IOException {
        buySeat(FAST_TIME);
        UUID refundId = createRequestId(FAST_TIME);
        assertThat(applyCommand(refundId, REFUND, FAST_TIME)).isEqualTo(EXECUTED);
        buySeat(FAST_TIME);

        rewindAndRestore(writeBackup(FAST_TIME.plusSeconds(62)), NOW, false);
        rewindAndRestore(writeBackup(NOW.plusSeconds(7200)), NOW, false);

        assertThat(applyCommand(refundId, REFUND, FAST_TIME)).isEqualTo(REQUEST_EXPIRED);
        assertThat(inventory.getStoredSeat(SEAT).state()).isEqualTo(SeatState.SOLD);
    }

    @Test
    void onlyTimesOfEarlierRequestsStayExpired() throws IOException {
        buySeat(FAST_TIME);
        Instant lastTime = FAST_TIME.plusSeconds(61);
        UUID lastId = createRequestId(lastTime);
        applyCommand(lastId, READ, lastTime);

        List<Range<Instant>> ranges = rewindAndRestore(writeBackup(lastTime), NOW, false);

        assertThat(ranges).singleElement().satisfies(range -> {
            assertThat(range.contains(FAST_TIME)).isTrue();
            assertThat(Duration.between(range.lowerEndpoint(), range.upperEndpoint()))
                    .hasMillis(256);
        });
        for (Instant time : List.of(NOW, FAST_TIME.minusMillis(256), FAST_TIME.plusMillis(256))) {
            assertThat(applyCommand(createRequestId(time), READ, time)).isEqualTo(EXECUTED);
        }
        assertThat(applyCommand(lastId, READ, lastTime)).isEqualTo(DUPLICATE);
    }

    @Test
    void requestThatWasAnsweredAsExpiredNeverExecutes() throws IOException {
        UUID holdId = createRequestId(NOW.plusSeconds(100));
        assertThat(applyCommand(holdId, HOLD, FAST_TIME)).isEqualTo(REQUEST_EXPIRED);

        rewindAndRestore(writeBackup(FAST_TIME), NOW, false);

        assertThat(applyCommand(holdId, HOLD, NOW.plusSeconds(100))).isEqualTo(REQUEST_EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void manyResultsFromFastClockLeaveTheTableAndTheirRequestsStayExpired(boolean trustsClients) throws IOException {
        Instant earlyTime = NOW.plusSeconds(30);
        UUID earlyId = createRequestId(earlyTime);
        applyCommand(earlyId, READ, earlyTime);
        Instant lastTime = NOW.plusSeconds(80);
        buySeat(lastTime);
        UUID refundId = createRequestId(lastTime);
        applyCommand(refundId, REFUND, lastTime);
        buySeat(lastTime);
        for (int index = 0; index < 100_000; index++) {
            applyCommand(createRequestId(lastTime), READ, lastTime);
        }

        List<Range<Instant>> ranges = rewindAndRestore(writeBackup(lastTime), NOW, trustsClients);

        assertThat(applier.getTableBytes()).isLessThan(100_000);
        assertThat(ranges).singleElement().matches(range -> range.contains(lastTime));
        assertThat(applyCommand(earlyId, READ, earlyTime)).isEqualTo(DUPLICATE);
        assertThat(applyCommand(refundId, REFUND, NOW)).isEqualTo(REQUEST_EXPIRED);
        rewindAndRestore(writeBackup(NOW.plusSeconds(40)), NOW, false);
        assertThat(applyCommand(refundId, REFUND, lastTime)).isEqualTo(REQUEST_EXPIRED);
        assertThat(inventory.getStoredSeat(SEAT).state()).isEqualTo(SeatState.SOLD);
    }

    /** Each file is from the program of that commit, after owner 7 bought seat 5, refunded it and bought it again. */
    @ParameterizedTest
    @CsvSource({"9333c9f, 01a2f73a-91f9-74d7-9894-f97eea2bce53", "d081118, 01a2f73a-e6e7-71fd-a778-bc6ece4aa318"})
    void backupWithoutRecordOfRequestTimesIsRewoundOnlyIfClientsAreTrusted(String commit, UUID refundId)
            throws IOException {
        Path file = directory.resolve(commit);
        Files.write(file, Resources.toByteArray(Resources.getResource(getClass(), commit + ".backup")));
        Instant backupTime = restoreBackup(file);
        Instant now = backupTime.minus(Duration.ofHours(10));
        assertThat(applyCommand(refundId, REFUND, backupTime)).isEqualTo(DUPLICATE);
        assertThat(applyCommand(refundId, PURCHASE, backupTime)).isEqualTo(REQUEST_ID_CONFLICT);

        for (Path source : List.of(file, writeBackup(backupTime))) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> rewindAndRestore(source, now, false))
                    .withMessageContaining("--trust-clients");
            rewindAndRestore(source, now, true);

            assertThat(applyCommand(createRequestId(now.plusSeconds(10)), READ, now))
                    .isEqualTo(REQUEST_EXPIRED);
            assertThat(applyCommand(createRequestId(now.plusSeconds(11)), READ, now.plusSeconds(11)))
                    .isEqualTo(EXECUTED);
            assertThat(applyCommand(refundId, REFUND, backupTime)).isEqualTo(DUPLICATE);
            assertThat(inventory.getStoredSeat(SEAT).state()).isEqualTo(SeatState.SOLD);
        }
    }

    @Test
    @ExpectedToFail(value = "journal/rewind-and-old-logs-need-an-operator.md", withExceptions = AssertionError.class)
    void retryDoesNotExecuteAgainAlthoughClientsWereTrusted() throws IOException {
        UUID refundId = refundWhileTimeIsAhead(true);

        rewindAndRestore(writeBackup(NOW.plusSeconds(200)), NOW, true);

        assertThat(applyCommand(refundId, REFUND, NOW.plusSeconds(30))).isEqualTo(REQUEST_EXPIRED);
    }

    /** So no rewind can both refuse the retry and serve new requests of that time. */
    @Test
    void backupDoesNotShowWhetherAnExpiredRequestHasExecuted() throws IOException {
        List<byte[]> emptyState = applier.captureSnapshot();
        List<byte[]> files = new ArrayList<>();
        for (boolean isRefundSent : List.of(true, false)) {
            applier.restoreSnapshot(emptyState);
            refundWhileTimeIsAhead(isRefundSent);
            files.add(Files.readAllBytes(writeBackup(NOW.plusSeconds(200))));
        }

        assertThat(files.getFirst()).isEqualTo(files.getLast());
    }

    /** Sends other requests for 2 minutes, and returns the ID of a refund after 30 s. The seat ends up sold. */
    private UUID refundWhileTimeIsAhead(boolean isRefundSent) {
        Instant refundTime = NOW.plusSeconds(30);
        UUID refundId = createRequestId(refundTime);
        for (Instant time = NOW; time.isBefore(NOW.plusSeconds(120)); time = time.plusMillis(100)) {
            applyCommand(createRequestId(time), READ, time);
            if (time.equals(refundTime)) {
                buySeat(time);
                applyCommand(isRefundSent ? refundId : createRequestId(time), REFUND, time);
                buySeat(time);
            }
        }
        return refundId;
    }

    private void buySeat(Instant time) {
        applyCommand(createRequestId(time), HOLD, time);
        applyCommand(createRequestId(time), PURCHASE, time);
        assertThat(inventory.getStoredSeat(SEAT).state()).isEqualTo(SeatState.SOLD);
    }

    private UUID createRequestId(Instant time) {
        return new UUID(time.toEpochMilli() << 16 | 0x7000, Long.MIN_VALUE | ++sequence);
    }

    private Outcome applyCommand(UUID id, SeatOperation operation, Instant time) {
        var payload = new ByteWriter(16);
        SeatCommands.writePayload(payload, operation, OWNER, 600_000);
        var batch = new BatchBuilder()
                .addCommand(id.getMostSignificantBits(), id.getLeastSignificantBits(), new long[] {SEAT}, 1, payload)
                .build();
        return applier.applyBatch(batch, time.toEpochMilli() * 1000, null).getOutcome(0);
    }

    private Path writeBackup(Instant time) throws IOException {
        applier.expireResults(time.toEpochMilli() * 1000);
        var backup = new Backup(time.toEpochMilli() * 1000, applier.captureSnapshot());
        return BackupFile.writeFile(directory.resolve("backup-" + ++sequence), BackupFile.createChunks(HEADER, backup))
                .path();
    }

    private List<Range<Instant>> rewindAndRestore(Path source, Instant now, boolean trustsClients) throws IOException {
        var rewound =
                BackupRewinder.rewindBackup(source, directory.resolve("rewound-" + ++sequence), now, trustsClients);
        restoreBackup(rewound.file().path());
        return rewound.expiredRanges();
    }

    /** Returns the time of the backup. */
    private Instant restoreBackup(Path file) throws IOException {
        List<byte[]> parts = new ArrayList<>();
        BackupHeader header = BackupFile.readFile(
                        file, (chunk, _) -> parts.add(chunk.getPart().toByteArray()))
                .header();
        applier.restoreSnapshot(parts);
        return Instant.ofEpochMilli(header.getWatermarkMicros() / 1000 + 1);
    }
}
