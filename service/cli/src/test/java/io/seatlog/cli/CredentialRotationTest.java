package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.NAMES;
import static io.seatlog.cli.TestDeployment.requireSuccess;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.config.ConfigFile;
import io.seatlog.config.SecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/deployment.md on a running cluster, whose replicas share one security directory. */
@Timeout(180)
@Tag("slow")
class CredentialRotationTest {
    @TempDir
    static Path directory;

    private static TestDeployment deployment;
    private static Path security;

    @BeforeAll
    static void startCluster() throws IOException {
        deployment = TestDeployment.createWithTls(directory.resolve("cluster"));
        security = deployment.directory.resolve("security");
        deployment.initializeReplicas();
        deployment.startReplicas();
    }

    @AfterAll
    static void stopCluster() {
        deployment.close();
    }

    private static CliResult runCommand(Path configFile, String commandLine) {
        return CliResult.runCommand(
                Stream.concat(Stream.of(commandLine.split(" ", -1)), Stream.of("--config", configFile))
                        .toArray());
    }

    /** Returns the cluster.toml of a client machine with its own files. */
    private static Path createClient(String name, Path authorityFile, String token) throws IOException {
        var files = new SecurityConfig(Files.createDirectory(directory.resolve(name)));
        Files.copy(authorityFile, files.getAuthorityFile());
        Files.writeString(files.getTokenFile(), token);
        Path configFile = files.directory().resolve("cluster.toml");
        ConfigFile.saveConfig(deployment.config.withSecurity(files), configFile);
        return configFile;
    }

    private static void waitForAllReplicas(Path client, int expectedExitCode) throws InterruptedException {
        for (String name : NAMES) {
            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(45);
            while (true) {
                CliResult result = runCommand(client, "get 1 --timeout 5s --replica " + name);
                if (result.exitCode() == expectedExitCode) {
                    break;
                }
                assertThat(System.nanoTime() - deadlineNanos)
                        .as(result.errors())
                        .isNegative();
                Thread.sleep(100);
            }
        }
    }

    @Test
    void namedTokenIsLimitedToItsScopesUntilItIsRevoked() throws Exception {
        CliResult addition = runCommand(deployment.configFile, "token add partner --scopes Read");
        requireSuccess(addition);
        Path client = createClient("partner", security.resolve("ca.pem"), addition.output());
        assertThat(runCommand(deployment.configFile, "token list").output())
                .isEqualTo("NAME     SCOPES\npartner  read\n");
        assertThat(runCommand(deployment.configFile, "token add PARTNER --scopes admin")
                        .errors())
                .contains("name is 'PARTNER', expected one that no other token has");
        waitForAllReplicas(client, ExitCode.OK);

        for (String commandLine :
                List.of("refund 1 --owner 1", "watch", "backup " + directory.resolve("denied.backup"))) {
            CliResult denial = runCommand(client, commandLine);
            assertThat(denial.errors()).as(commandLine).contains("token \"partner\" has the scopes [read]; expected");
            // A stream reports a denied command as invalid.
            assertThat(denial.exitCode())
                    .as(commandLine)
                    .isEqualTo(commandLine.startsWith("refund") ? ExitCode.INVALID_INPUT : ExitCode.ERROR);
        }

        assertThat(runCommand(deployment.configFile, "token revoke other").errors())
                .contains("expected one of [partner]");
        requireSuccess(runCommand(deployment.configFile, "token revoke partner"));
        waitForAllReplicas(client, ExitCode.ERROR);
    }

    @Test
    void replacesTheAuthorityAndAllCertificatesWithoutARestart() throws Exception {
        Path renewed = directory.resolve("renewed");
        requireSuccess(runCommand(deployment.configFile, "renew --output-dir " + renewed));
        String newToken = Files.readString(renewed.resolve("client-token"));
        Path newClient = createClient("new", renewed.resolve("ca.pem"), newToken);
        Path oldTokenClient =
                createClient("old", renewed.resolve("ca.pem"), Files.readString(security.resolve("client-token")));
        List<String> sharedFiles = List.of("ca.pem", "client-token");

        for (String file : sharedFiles) {
            Files.write(security.resolve(file), Files.readAllBytes(renewed.resolve(file)), APPEND);
        }
        waitForAllReplicas(createClient("both", security.resolve("ca.pem"), newToken), ExitCode.OK);
        for (String name : NAMES) {
            for (String file : List.of(name + ".pem", name + "-key.pem")) {
                Files.copy(renewed.resolve(file), security.resolve(file), REPLACE_EXISTING);
            }
        }
        waitForAllReplicas(newClient, ExitCode.OK);
        for (String file : sharedFiles) {
            Files.copy(renewed.resolve(file), security.resolve(file), REPLACE_EXISTING);
        }

        waitForAllReplicas(oldTokenClient, ExitCode.ERROR);
        requireSuccess(runCommand(newClient, "hold 5 --owner 1 --ttl 1m --timeout 60s"));
    }
}
