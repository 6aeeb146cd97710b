package io.seatlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Starts the JVMs of a local cluster, with their output appended to the replicas' logs. */
final class ReplicaLauncher {
    private static final int MAX_QUOTED_LOG_BYTES = 2000;

    /** @param logOffset where this process's output begins in {@code logFile} */
    record Child(String name, Process process, Path logFile, long logOffset) {
        /** Describes the exit of the process, with the end of its output. */
        IOException createExitError(String phase) throws IOException {
            try (InputStream log = Files.newInputStream(logFile)) {
                log.skipNBytes(Math.max(logOffset, Files.size(logFile) - MAX_QUOTED_LOG_BYTES));
                return new ReplicaExitException(
                        "replica %s exited with code %d during %s; %s ends with:%n%s"
                                .formatted(
                                        name,
                                        process.exitValue(),
                                        phase,
                                        logFile,
                                        new String(log.readAllBytes(), UTF_8).strip()),
                        process.exitValue());
            }
        }
    }

    private final ClusterDirectory directory;
    private final ReplicaProgram program;
    private final List<String> javaCommand = new ArrayList<>();
    private final Set<String> upgradedNames = ConcurrentHashMap.newKeySet();
    private boolean hasNextRelease;

    /** @param isOwner whether the replicas are to exit with this process */
    ReplicaLauncher(ClusterDirectory directory, LocalClusterOptions options, boolean isOwner) throws IOException {
        this.directory = directory;
        this.program = options.program();
        javaCommand.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        javaCommand.addAll(readStandardJvmOptions());
        Splitter.on(CharMatcher.whitespace())
                .omitEmptyStrings()
                .split(System.getenv().getOrDefault("SEATLOG_JAVA_OPTS", ""))
                .forEach(javaCommand::add);
        javaCommand.addAll(options.jvmOptions());
        if (isOwner) {
            javaCommand.add(ReplicaProgram.HAS_OWNER_OPTION);
        }
        javaCommand.add(program.mainClass());
    }

    static List<String> readStandardJvmOptions() throws IOException {
        List<String> options = new ArrayList<>();
        for (String optionsFile : List.of("common.options", "replica.options")) {
            Resources.readText(optionsFile)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .forEach(options::add);
        }
        return options;
    }

    /** Initializes the directories of new members, in parallel. */
    void initializeReplicas(List<String> names, Path configFile) throws IOException, InterruptedException {
        if (program.initializeArguments().isEmpty()) {
            return;
        }
        List<Child> children = new ArrayList<>();
        try {
            for (String name : names) {
                children.add(startChild(name, program.initializeArguments(), configFile));
            }
            for (Child child : children) {
                if (child.process().waitFor() != 0) {
                    throw child.createExitError("initialization");
                }
            }
        } finally {
            for (Child child : children) {
                child.process().destroyForcibly().waitFor();
            }
        }
    }

    /** Builds the {@link NextRelease}, unless that has been done. */
    synchronized void prepareNextRelease() throws IOException {
        if (!hasNextRelease) {
            NextRelease.compileClasses(getNextReleaseDirectory());
            hasNextRelease = true;
        }
    }

    /** Selects the build for the later starts of a replica. */
    void setUpgraded(String name, boolean isUpgraded) throws IOException {
        if (isUpgraded) {
            prepareNextRelease();
            upgradedNames.add(name);
        } else {
            upgradedNames.remove(name);
        }
    }

    /** No replica's name has a dot. */
    private Path getNextReleaseDirectory() {
        return directory.path().resolve("next.release");
    }

    Child startReplica(String name, Path configFile) throws IOException {
        return startChild(name, program.startArguments(), configFile);
    }

    Child startChild(String name, List<String> arguments, Path configFile) throws IOException {
        Path replicaDirectory = directory.getReplicaDirectory(name);
        Files.createDirectories(replicaDirectory);
        List<String> command = new ArrayList<>(javaCommand);
        command.addAll(arguments);
        command.addAll(
                List.of("--config", configFile.toString(), "--name", name, "--data-dir", replicaDirectory.toString()));
        Path logFile = directory.getLogFile(name);
        long logOffset = logFile.toFile().length();
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        // PidFile needs the end of the command line, and ProcessHandle reads only its first 4 KiB.
        String nextRelease = upgradedNames.contains(name) ? getNextReleaseDirectory() + File.pathSeparator : "";
        builder.environment().put("CLASSPATH", nextRelease + System.getProperty("java.class.path"));
        return new Child(name, builder.start(), logFile, logOffset);
    }
}
