package io.seatlog.cli;

import io.grpc.StatusRuntimeException;
import io.seatlog.api.members.Epoch;
import io.seatlog.api.members.Member;
import io.seatlog.cluster.ClusterCredentials;
import io.seatlog.cluster.EpochAdmin;
import io.seatlog.cluster.EpochView;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What the commands that read or change the epoch share. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class EpochOptions {
    private static final int START_TIMEOUT_FACTOR = 3;

    private static final int MAX_CHANGE_ATTEMPTS = 7;
    private static final Duration CHANGE_RETRY_DELAY = Duration.ofMillis(500);

    /** A refusal has no code for its reason, also from release 0.5.0. */
    private static final Pattern TRANSIENT_REFUSAL =
            Pattern.compile("must have the whole history|do not serve|do not answer|this replica is ");

    /** A command's work, which returns its exit code. */
    interface Action {
        int runAction(EpochView view) throws IOException, InterruptedException;
    }

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--config",
            paramLabel = "F",
            required = true,
            defaultValue = "${env:SEATLOG_CONFIG}",
            description = "The cluster.toml, or its directory. Default: the environment variable SEATLOG_CONFIG.")
    private Path configPath;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "10s",
            converter = DurationConverter.class,
            description =
                    "The time limit for each replica's answer; a change has three times as long to start. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;

    private ClusterConfig storedConfig;
    private EpochAdmin admin;

    /** Runs {@code action} on the cluster's current epoch. */
    int runOnCurrentEpoch(Action action) throws IOException, InterruptedException {
        storedConfig = ConnectionOptions.loadConfig(configPath);
        admin = new EpochAdmin(ClusterCredentials.loadCredentials(storedConfig), timeout);
        EpochView view;
        try {
            view = admin.fetchView(storedConfig);
        } catch (StatusRuntimeException exception) {
            printError("no replica reports the epoch: "
                    + ReplicaProbe.describeFailure(
                            exception.getStatus(), storedConfig.security().isEmpty()));
            return ExitCode.REFUSED;
        }
        return action.runAction(view);
    }

    /** A member can be suspected for a moment, and just after its start it lacks the reports that show its history to be complete. */
    static void repeatTransientRefusals(Runnable requestChange) throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            try {
                requestChange.run();
                return;
            } catch (StatusRuntimeException exception) {
                if (attempt == MAX_CHANGE_ATTEMPTS
                        || !EpochAdmin.isRefusal(exception.getStatus())
                        || !TRANSIENT_REFUSAL
                                .matcher(String.valueOf(exception.getMessage()))
                                .find()) {
                    throw exception;
                }
            }
            Thread.sleep(CHANGE_RETRY_DELAY);
        }
    }

    /** Returns the exit code, and prints only errors. */
    int startEpoch(EpochView view, Epoch successor) throws InterruptedException {
        try {
            repeatTransientRefusals(() -> admin.requestChange(view, successor));
        } catch (StatusRuntimeException exception) {
            String reason = ReplicaProbe.describeFailure(exception.getStatus(), false);
            if (EpochAdmin.isRefusal(exception.getStatus())) {
                printError("nothing has changed: " + reason);
                return ExitCode.REFUSED;
            }
            printError("the outcome is unknown: " + reason + ". See 'seatlog member list'.");
            return ExitCode.OUTCOME_UNKNOWN;
        }
        return waitUntilStarted(view, successor);
    }

    /** Returns the exit code of a repeated command whose change the current epoch already has. */
    int confirmEpoch(EpochView view) throws InterruptedException {
        return waitUntilStarted(view, view.epoch());
    }

    private int waitUntilStarted(EpochView view, Epoch successor) throws InterruptedException {
        if (!admin.waitUntilStarted(view, successor, timeout.multipliedBy(START_TIMEOUT_FACTOR))) {
            printError(("epoch %d is decided, but has not started. Keep every member of epoch %d running until"
                            + " 'seatlog member list' shows it.")
                    .formatted(successor.getNumber(), successor.getNumber() - 1));
            return ExitCode.OUTCOME_UNKNOWN;
        }
        return ExitCode.OK;
    }

    /** Returns {@code exitCode}; a success only once no read replica applies an earlier epoch's version or capacity. */
    static int waitForReaders(int exitCode) throws InterruptedException {
        if (exitCode == ExitCode.OK) {
            Thread.sleep(ClusterConfig.EPOCH_LEASE);
        }
        return exitCode;
    }

    /** Changes the epoch, updates the configuration file if the members change, and returns the exit code. */
    int changeEpoch(EpochView view, Epoch successor) throws IOException, InterruptedException {
        ClusterConfig nextConfig = view.planConfig(successor);
        int exitCode = startEpoch(view, successor);
        if (exitCode != ExitCode.OK) {
            return exitCode;
        }
        // A replica with this file votes in no earlier epoch, so it must not exist before the start.
        saveConfig(nextConfig);
        getWriter()
                .printf(
                        "Epoch %d has started with %s (f = %d) and cluster version %d.%n",
                        successor.getNumber(),
                        successor.getMembersList().stream().map(Member::getName).collect(Collectors.joining(", ")),
                        successor.getF(),
                        successor.getClusterVersion());
        return ExitCode.OK;
    }

    /** Returns the {@code names} that the epoch lacks, but the configuration file has or once had. Any other may be misspelled. */
    List<String> selectFormerMembers(EpochView view, List<String> names) throws IOException {
        Set<String> formerNames = new HashSet<>(storedConfig.getReplicaNames());
        Path file = ConnectionOptions.resolveConfigFile(configPath);
        for (long number = 1; number < view.epoch().getNumber(); number++) {
            Path previous = resolvePreviousFile(file, number);
            if (Files.exists(previous)) {
                formerNames.addAll(ConfigFile.loadConfig(previous).getReplicaNames());
            }
        }
        view.getReplicas().values().forEach(replica -> formerNames.remove(replica.name()));
        return names.stream().filter(formerNames::contains).toList();
    }

    private static Path resolvePreviousFile(Path file, long epochNumber) {
        return file.resolveSibling(file.getFileName() + ".epoch-" + epochNumber);
    }

    /**
     * Returns the exit code of a removal that has started.
     *
     * @param mayHaveVoted false if only learners have left, whose copies of the feed never counted
     */
    int finishRemoval(EpochView view, Epoch successor, List<String> names, boolean mayHaveVoted)
            throws InterruptedException {
        if (!mayHaveVoted
                || admin.waitUntilHistoryIsCopied(view, successor, timeout.multipliedBy(START_TIMEOUT_FACTOR))) {
            names.forEach(name -> getWriter().printf("Stop %s, and delete its data directory.%n", name));
            getWriter().println("Copy the cluster.toml to every machine.");
            return ExitCode.OK;
        }
        printError(
                "fewer than %d members have the whole change feed yet. Keep the data directories of the removed ones until 'seatlog member list' shows that."
                        .formatted(successor.getF() + 1));
        return ExitCode.OUTCOME_UNKNOWN;
    }

    boolean isOutdated(ClusterConfig current) {
        return !storedConfig.getReplicasById().equals(current.getReplicasById());
    }

    /** Also writes a later epoch with the same members, and returns the exit code. */
    int updateConfig(EpochView view) throws IOException, InterruptedException {
        if (view.config().getEpochNumber() == storedConfig.getEpochNumber()) {
            return ExitCode.OK;
        }
        // A replica with the new file votes in no earlier epoch, which may still need it.
        // Members can serve before their disks have the epoch's start.
        if (!view.hasStarted() && !admin.waitUntilStarted(view, view.epoch(), timeout)) {
            printError(
                    "epoch %d has not started, so the file is unchanged. Keep every member running, and repeat the command."
                            .formatted(view.epoch().getNumber()));
            return ExitCode.OUTCOME_UNKNOWN;
        }
        writeConfig(view.config());
        return ExitCode.OK;
    }

    void saveConfig(ClusterConfig current) throws IOException {
        if (isOutdated(current)) {
            writeConfig(current);
        }
    }

    /** Keeps the previous file, since comments are lost. */
    private void writeConfig(ClusterConfig current) throws IOException {
        Path file = ConnectionOptions.resolveConfigFile(configPath);
        Path previous = resolvePreviousFile(file, storedConfig.getEpochNumber());
        ConfigFile.copyConfig(file, previous);
        ConfigFile.saveConfig(current, file);
        getWriter().printf("Updated %s, and kept its previous content in %s.%n", file, previous.getFileName());
    }

    PrintWriter getWriter() {
        return spec.commandLine().getOut();
    }

    void printError(String message) {
        spec.commandLine().getErr().println("seatlog: " + message);
    }
}
