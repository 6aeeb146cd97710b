package io.seatlog.server.backup;

import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.UndeterminedCommand;
import io.seatlog.config.ClusterConfig;
import io.seatlog.replica.SavedState;
import io.seatlog.replica.SavedState.ReplayedState;
import io.seatlog.server.FixedKeysFile;
import io.seatlog.server.Release;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** A backup from the directories of stopped replicas; see {@link SavedState#replayLogs}. */
public record OfflineBackup(BackupFile file, List<UndeterminedCommand> undeterminedCommands) {
    public static OfflineBackup writeFile(
            ClusterConfig config, List<Path> dataDirectories, Path target, boolean assumesIdlePeers)
            throws IOException {
        ReplayedState state = replayLogs(config, dataDirectories, assumesIdlePeers);
        return new OfflineBackup(
                BackupFile.writeFile(target, BackupFile.createChunks(config, state.backup())),
                state.undeterminedCommands());
    }

    /** Returns the error message for a result that lacks {@code commands}, of which there is at least one. */
    public static String describeOmission(String resultName, List<UndeterminedCommand> commands) {
        return ("%s lacks %d committed command(s) from %s to %s, which may have been acknowledged: a release before 0.4.0 did not log"
                        + " whether its peers were idle then, so their results are undetermined. To execute and list them, run"
                        + " 'seatlog backup' with a new FILE, the --data-dir of every replica and --assume-idle-peers. That is exact if a"
                        + " majority of the replicas have an intact directory there, which is no old copy and has replaced no lost disk."
                        + " Otherwise it can invent or undo sales; see docs/operations.md#logs-of-earlier-releases")
                .formatted(
                        resultName,
                        commands.size(),
                        commands.getFirst().timestamp(),
                        commands.getLast().timestamp());
    }

    static ReplayedState replayLogs(ClusterConfig config, List<Path> dataDirectories, boolean assumesIdlePeers) {
        try {
            return SavedState.replayLogs(
                    SeatServer.createReplicaOptions(
                            config, config.getReplicaNames().getFirst(), dataDirectories.getFirst()),
                    dataDirectories,
                    Release.createStateMachine(new Inventory(config.getSeatCount(), config.getCatalogSeats())),
                    assumesIdlePeers);
        } catch (IllegalArgumentException exception) {
            String differences = dataDirectories.stream()
                    .flatMap(directory -> FixedKeysFile.describeDifference(config, directory).stream())
                    .map(difference -> ". " + difference)
                    .collect(Collectors.joining());
            throw new IllegalArgumentException(exception.getMessage() + differences, exception);
        }
    }

    /** Returns one line per undetermined command, for a backup that has assumed idle peers. */
    public List<String> describeAssumptions() {
        return undeterminedCommands.stream()
                .map(command -> "assumed the result of request %s at %s on seats %s"
                        .formatted(command.requestId(), command.timestamp(), command.keys()))
                .toList();
    }
}
