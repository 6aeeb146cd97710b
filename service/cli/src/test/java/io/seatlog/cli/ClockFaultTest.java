package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.applier.CommandApplier;
import io.seatlog.client.RequestIds;
import io.seatlog.cluster.Fault;
import io.seatlog.cluster.Fault.Action;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.command.Command;
import io.seatlog.config.Setting;
import io.seatlog.replica.Backup;
import io.seatlog.seats.SeatInventory;
import io.seatlog.server.backup.BackupFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Wrong clocks on five replica processes, and the procedure for a cluster time that is ahead. */
@Timeout(120)
@Tag("slow")
class ClockFaultTest {
    private static final Duration DAY = Duration.ofDays(1);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.open(
                directory.resolve("processes"),
                LocalClusterOptions.DEFAULTS.withSetting(Setting.WARMUP_MS, 0).withSetting(Setting.SEAT_COUNT, 1000));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void wipedReplicaRejoinsAfterRestartBesideTwoWrongClocks() throws Exception {
        setClockOffset(Duration.ofHours(1), "frankfurt", "sao-paulo");
        cluster.applyFault(Fault.of(Action.PAUSE, "sydney", "tokyo"));
        cluster.applyFault(Fault.of(Action.RESTART, "virginia"));
        cluster.awaitReady(List.of("virginia"));
        cluster.applyFault(Fault.of(Action.RESUME, "sydney", "tokyo"));
        waitForNotice(
                cluster.getConfigFile(), "frankfurt: This machine's clock is more than 1 s ahead of cluster time");
        setClockOffset(Duration.ZERO);

        cluster.applyFault(Fault.of(Action.WIPE, "tokyo"));
        cluster.applyFault(Fault.of(Action.RESTART, "tokyo"));
        requireSuccess(runClient(cluster.getConfigFile(), "status", "--wait", "60s"));
    }

    @Test
    void stepOfThreeClocksExpiresNoHold() throws Exception {
        Path config = cluster.getConfigFile();
        requireSuccess(runClient(config, "hold", 1, "--owner", 7, "--ttl", "10m"));

        setClockOffset(DAY, "sydney", "tokyo", "frankfurt");
        waitForNotice(config, "virginia: Cluster time is more than 1 s behind a majority");
        assertThat(getSeat(config, 1).path("state").asString()).isEqualTo("HELD");

        setClockOffset(Duration.ZERO);
        requireSuccess(runClient(config, "purchase", 1, "--owner", 7));
    }

    @Test
    void holdAndExtensionLastFromRequestTimeWhileClusterTimeIsBehind() {
        for (String operation : List.of("hold", "extend")) {
            UUID requestId = createFutureRequestId(Duration.ofSeconds(9));
            CliResult result = runClient(
                    cluster.getConfigFile(),
                    operation,
                    2,
                    "--owner",
                    7,
                    "--ttl",
                    "10m",
                    "--request-id",
                    requestId,
                    "--json");

            assertThat(result.parseJson().path("expiresAtMs").asLong())
                    .isGreaterThanOrEqualTo(Command.decodeRequestMillis(requestId.getMostSignificantBits()) + 600_000);
        }
    }

    @Test
    void rewoundBackupRestoresClusterWhoseTimeIsAhead() throws Exception {
        Path backup = directory.resolve("ahead.backup");
        String expiredId = "--request-id=" + RequestIds.createRequestId();
        Instant storedTime = Instant.now().plus(DAY);
        try (TestDeployment ahead = restoreCluster("ahead", writeEmptyBackup(storedTime))) {
            ahead.startReplicas();
            Path config = ahead.configFile;
            waitForNotice(config, "tokyo: The stored cluster time is more than 1 s ahead");
            assertThat(runClient(config, "hold", 4, "--owner", 7, expiredId).output())
                    .contains("REQUEST_EXPIRED");
            submitFromFuture(config, storedTime, "hold", 1, 2, "--owner", 7, "--ttl", "1h");
            submitFromFuture(config, storedTime, "purchase", 1, "--owner", 7);
            submitFromFuture(config, storedTime, "hold", 3, "--owner", 7, "--ttl", "1ms");
            requireSuccess(runClient(config, "backup", backup));
        }

        Path rewound = directory.resolve("rewound.backup");
        requireSuccess(CliResult.runCommand("rewind-backup", backup, rewound));
        assertThat(CliResult.runCommand("rewind-backup", rewound, directory.resolve("unused"))
                        .errors())
                .contains("is not ahead");

        try (TestDeployment restored = restoreCluster("rewound", rewound)) {
            restored.startReplicas();
            Path config = restored.configFile;
            assertThat(getSeat(config, 1).path("state").asString()).isEqualTo("SOLD");
            assertThat(Instant.ofEpochMilli(
                            getSeat(config, 2).path("expiresAtMs").asLong()))
                    .isBetween(
                            Instant.now().plus(Duration.ofMinutes(55)),
                            Instant.now().plus(Duration.ofHours(1)));
            assertThat(runClient(config, "hold", 4, "--owner", 7, expiredId).output())
                    .contains("REQUEST_EXPIRED");
            requireSuccess(runClient(config, "hold", 3, 4, "--owner", 8));
            assertThat(runClient(config, "status").output()).doesNotContain("ahead");
        }
    }

    private static Path writeEmptyBackup(Instant time) throws IOException {
        BackupHeader header = BackupHeader.newBuilder()
                .setClusterId(UUID.randomUUID().toString())
                .setSeatCount(1000)
                .setRetryWindowMs(60_000)
                .build();
        var applier = new CommandApplier(new SeatInventory(header.getSeatCount()), header.getRetryWindowMs() * 1000);
        var backup = new Backup(time.toEpochMilli() * 1000, applier.captureSnapshot());
        return BackupFile.writeFile(directory.resolve("empty.backup"), BackupFile.createChunks(header, backup))
                .path();
    }

    private static TestDeployment restoreCluster(String name, Path backup) throws IOException {
        var deployment = TestDeployment.createWithTls(directory.resolve(name), "--backup", backup);
        deployment.initializeReplicas("--backup", backup);
        return deployment;
    }

    /** The ID has the time at which the cluster started. One that leads cluster time would lengthen a hold. */
    private static void submitFromFuture(Path config, Instant storedTime, Object... arguments) {
        UUID requestId = createFutureRequestId(Duration.between(Instant.now(), storedTime));
        requireSuccess(runClient(config, ObjectArrays.concat(arguments, "--request-id=" + requestId)));
    }

    private static UUID createFutureRequestId(Duration lead) {
        UUID current = RequestIds.createRequestId();
        return new UUID(current.getMostSignificantBits() + (lead.toMillis() << 16), current.getLeastSignificantBits());
    }

    /** Without {@code names}, it applies to all replicas. */
    private static void setClockOffset(Duration offset, String... names) throws Exception {
        cluster.applyFault(new Fault(0, Action.CLOCK_OFFSET, List.of(names), (double) offset.toMillis()));
        assertThat(cluster.awaitFaultsDelivered(Duration.ofSeconds(60))).isTrue();
    }

    private static void waitForNotice(Path config, String notice) throws InterruptedException {
        while (!runClient(config, "status").output().contains(notice)) {
            Thread.sleep(50);
        }
    }

    private static JsonNode getSeat(Path config, int seat) {
        return runClient(config, "get", seat, "--json").parseJson();
    }

    private static CliResult runClient(Path config, Object... arguments) {
        return CliResult.runCommand(
                ObjectArrays.concat(arguments, new Object[] {"--config", config, "--timeout", "50s"}, Object.class));
    }
}
