package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.SeatClient;
import io.seatlog.cluster.ClusterCredentials;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Three replicas on loopback, set up with the commands of docs/deployment.md. They can run in this JVM. */
final class TestDeployment implements AutoCloseable {
    static final List<String> NAMES = List.of("sydney", "tokyo", "frankfurt");

    final Path directory;
    final Path configFile;
    final ClusterConfig config;
    private final List<SeatServer> servers = new ArrayList<>();

    private TestDeployment(Path directory, ClusterConfig config) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.config = config;
        configFile = directory.resolve("cluster.toml");
        ConfigFile.saveConfig(config, configFile);
    }

    static TestDeployment createWithTls(Path directory, Object... options) throws IOException {
        Object[] arguments = {
            "configure", "--output-dir", directory, "sydney=127.0.0.1", "tokyo=127.0.0.1", "frankfurt=127.0.0.1"
        };
        requireSuccess(CliResult.runCommand(ObjectArrays.concat(arguments, options, Object.class)));
        return new TestDeployment(
                directory,
                ConfigFile.loadConfig(directory.resolve("cluster.toml"))
                        .withReplicas(PortLayout.assignFreePorts(NAMES)));
    }

    static TestDeployment createPlaintext(Path directory) throws IOException {
        return new TestDeployment(directory, ClusterConfig.create(PortLayout.assignFreePorts(NAMES)));
    }

    /** Opens the files of an earlier release, on free ports. */
    static TestDeployment extractResource(Path directory, String resourceName) throws IOException {
        extractArchive(directory, resourceName);
        return new TestDeployment(
                directory,
                ConfigFile.loadConfig(directory.resolve("cluster.toml"))
                        .withReplicas(PortLayout.assignFreePorts(NAMES)));
    }

    static void extractArchive(Path directory, String resourceName) throws IOException {
        try (var archive =
                new ZipInputStream(Objects.requireNonNull(TestDeployment.class.getResourceAsStream(resourceName)))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                if (!entry.isDirectory()) {
                    Path file = directory.resolve(entry.getName());
                    Files.createDirectories(Objects.requireNonNull(file.getParent()));
                    Files.copy(archive, file);
                }
            }
        }
    }

    static void requireSuccess(CliResult result) {
        assertThat(result.exitCode()).as(result.errors()).isEqualTo(ExitCode.OK);
    }

    CliResult runInit(String name, Object... options) {
        Object[] arguments = {"init", "--config", configFile, "--name", name, "--data-dir", directory.resolve(name)};
        return CliResult.runCommand(ObjectArrays.concat(arguments, options, Object.class));
    }

    void initializeReplicas(Object... options) {
        NAMES.forEach(name -> requireSuccess(runInit(name, options)));
    }

    /** Returns when every replica accepts commands. */
    void startReplicas() throws IOException {
        for (String name : NAMES) {
            servers.add(SeatServer.start(config, name, directory.resolve(name)));
        }
        requireSuccess(CliResult.runCommand("status", "--wait", "2m", "--config", configFile));
    }

    void stopReplica(String name) {
        servers.get(NAMES.indexOf(name)).close();
    }

    SeatClient openClient(List<String> names) throws IOException {
        return new SeatClient(createClientOptions(names));
    }

    ClientOptions createClientOptions(List<String> names) throws IOException {
        List<Endpoint> endpoints = names.stream()
                .map(config::getReplica)
                .map(replica -> new Endpoint(replica.host(), replica.grpcPort()))
                .toList();
        // The limits allow for a starved machine.
        return new ClientOptions(endpoints)
                .withCredentials(ClusterCredentials.loadCredentials(config))
                .withRequestTimeout(Duration.ofSeconds(50))
                .withMaxAttempts(100);
    }

    @Override
    public void close() {
        servers.forEach(SeatServer::close);
        servers.clear();
    }
}
