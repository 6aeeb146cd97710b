package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.NAMES;
import static io.seatlog.cli.TestDeployment.requireSuccess;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows "Change an address" of docs/operations.md for tokyo. */
@Timeout(300)
@Tag("slow")
class AddressChangeTest {
    @TempDir
    Path directory;

    private final Map<String, SeatServer> servers = new HashMap<>();
    private TestDeployment deployment;

    @BeforeEach
    void startCluster() throws IOException {
        deployment = TestDeployment.createWithTls(directory);
        deployment.initializeReplicas();
        for (String name : NAMES) {
            restartReplica(name);
        }
        requireSuccess(runCommand("status --wait 2m"));
        requireSuccess(runCommand("hold 1 --owner 42 --ttl 1h --timeout 50s"));
    }

    @AfterEach
    void stopCluster() {
        servers.values().forEach(SeatServer::close);
    }

    @Test
    void runningReplicaChangesItsPeerPort() throws IOException {
        ReplicaConfig old = deployment.config.getReplica("tokyo");
        int peerPort = PortLayout.assignFreePorts(List.of("tokyo")).getFirst().peerPort();
        saveReplica(new ReplicaConfig("tokyo", old.host(), peerPort, old.grpcPort(), old.httpPort()));

        restartInDocumentedOrder();
    }

    @Test
    void deadMachineIsReplacedAtAnotherAddress() throws IOException {
        servers.remove("tokyo").close();
        Files.move(directory.resolve("tokyo"), directory.resolve("lost-disk"));
        saveReplica(PortLayout.assignFreePorts(List.of("tokyo")).getFirst().withHost("localhost"));
        Path current = directory.resolve("security");
        Path renewed = directory.resolve("renewed");
        requireSuccess(runCommand("renew --output-dir " + renewed));
        Files.write(current.resolve("ca.pem"), Files.readAllBytes(renewed.resolve("ca.pem")), APPEND);
        for (String file : List.of("tokyo.pem", "tokyo-key.pem")) {
            Files.copy(renewed.resolve(file), current.resolve(file), REPLACE_EXISTING);
        }
        assertThat(runCommand("status --wait 0s --except sydney").exitCode()).isEqualTo(ExitCode.REFUSED);
        for (String options :
                List.of("--wait 0s --except osaka", "--except tokyo", "--wait 0s --except tokyo --replica tokyo")) {
            assertThat(runCommand("status " + options).exitCode()).as(options).isEqualTo(ExitCode.INVALID_INPUT);
        }

        restartInDocumentedOrder();
    }

    private void restartInDocumentedOrder() throws IOException {
        for (String name : List.of("sydney", "tokyo")) {
            requireSuccess(runCommand("status --wait 2m --except tokyo"));
            restartReplica(name);
        }
        requireSuccess(runCommand("status --wait 2m"));
        restartReplica("frankfurt");
        requireSuccess(runCommand("status --wait 2m"));
        assertThat(runCommand("get 1 --replica tokyo --timeout 50s").output()).contains("HELD", "42");
    }

    private void saveReplica(ReplicaConfig replica) throws IOException {
        var replicas = new ArrayList<>(deployment.config.replicas());
        replicas.set(NAMES.indexOf(replica.name()), replica);
        ConfigFile.saveConfig(deployment.config.withReplicas(replicas), deployment.configFile);
    }

    private void restartReplica(String name) throws IOException {
        if (servers.containsKey(name)) {
            servers.remove(name).close();
        }
        servers.put(
                name, SeatServer.start(ConfigFile.loadConfig(deployment.configFile), name, directory.resolve(name)));
    }

    private CliResult runCommand(String command) {
        return CliResult.runCommand((Object[]) (command + " --config " + deployment.configFile).split(" "));
    }
}
