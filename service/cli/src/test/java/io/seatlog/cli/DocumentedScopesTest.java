package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.access.Scope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs each client command as a process that has only cluster.toml, ca.pem and a token with one scope in SEATLOG_TOKEN. */
@Timeout(600)
@Tag("slow")
class DocumentedScopesTest {
    /** The scope, and the arguments. Each command relies on the earlier ones. */
    private static final List<String> COMMANDS = """
            catalog import carts.csv
            catalog import carts.csv
            catalog event create 8 general:10 --limit-group 3 --ticket-limit 4
            catalog event close 8
            catalog event open 8
            catalog event block 8 8:0:2 --channel press
            catalog event unblock 8 8:0:2 --channel press
            catalog event cancel 8
            catalog event archive 8
            catalog event retire-group 3
            sell cart hold 1 7:0:2 --owner 42 --ttl 1h
            sell cart extend 1 --owner 42 --events 7 --ttl 2h
            sell cart exchange 1 7:0:3 --owner 42 --events 7 --if-version 2
            sell cart purchase 1 --owner 42 --events 7
            sell cart transfer 1 --owner 42 --events 7 --if-version 4 --new-owner 43
            sell cart scan 1 --owner 43 --events 7
            sell cart hold 2 7:0:1 --owner 42 --ttl 1h
            sell cart release 2 --owner 42 --events 7
            refund cart refund 9 --owner 41 --events 7
            sell hold 1,2 --owner 42 --ttl 1h
            sell extend 1 --owner 42 --ttl 2h
            sell purchase 1 --owner 42
            sell release 2 --owner 42
            refund refund 1 --owner 42
            read get 1
            read map --seat-count 10
            read cart get 1 --owner 43 --events 7
            read cart list --owner 43
            read event get 7
            catalog event get 7
            read event map 7 0
            feed watch --from oldest --duration 1s
            feed owner 1
            backup backup tour.backup
            backup backup-feed archive
            metrics status
            metrics member list
            metrics upgrade status
            admin capacity catalog_seats=20000000
            admin upgrade finalize
            """.lines().toList();

    /** These work on files, or on the operator's own copy of the credentials. */
    private static final List<String> OTHER_COMMANDS = List.of(
            "demo",
            "cluster",
            "configure",
            "init",
            "server",
            "reader",
            "reader-certificate",
            "member add",
            "member remove",
            "advance-backup",
            "verify-backup",
            "export-backup",
            "rewind-backup",
            "export-snapshot",
            "token",
            "renew",
            "bench",
            "generate-completion",
            "help");

    private static final Map<String, String> TOKENS_BY_SCOPE = new HashMap<>();

    @TempDir
    static Path directory;

    private static TestDeployment deployment;
    private static Path clientDirectory;

    @BeforeAll
    static void startCluster() throws IOException {
        deployment = TestDeployment.createWithTls(directory.resolve("cluster"));
        for (Scope scope : Scope.values()) {
            CliResult token =
                    CliResult.runCommand("token", "add", scope, "--scopes", scope, "--config", deployment.configFile);
            TOKENS_BY_SCOPE.put(scope.toString(), token.output().strip());
        }
        deployment.initializeReplicas();
        deployment.startReplicas();
        clientDirectory = copyFiles("client", "ca.pem");
        Files.writeString(
                clientDirectory.resolve("carts.csv"),
                "event,section,kind,capacity,cart,owner,first_seat,count\n7,0,seated,20,,,,\n7,0,,,9,41,0,2\n");
    }

    @AfterAll
    static void stopCluster() {
        deployment.close();
    }

    @Test
    void eachCommandSucceedsWithOnlyItsScope() throws Exception {
        for (String line : COMMANDS) {
            List<String> words = Splitter.on(' ').limit(2).splitToList(line);
            CliResult result = runCommand(words.getFirst(), words.getLast());
            assertThat(result.exitCode()).as(line + ": " + result).isZero();
        }
    }

    @Test
    void listHasEveryCommand() {
        List<String> names = new ArrayList<>();
        for (CommandLine command :
                SeatlogCommand.createCommandLine().getSubcommands().values()) {
            String name = command.getCommandName();
            if (!OTHER_COMMANDS.contains(name)) {
                names.add(name);
                command.getSubcommands().keySet().forEach(subcommand -> names.add(name + " " + subcommand));
            }
        }
        names.removeAll(OTHER_COMMANDS);

        assertThat(names)
                .contains("import", "cart scan")
                .allSatisfy(name ->
                        assertThat(COMMANDS).as(name).anyMatch(line -> line.matches("\\w+ " + name + "( .*)?")));
    }

    @Test
    void deniedCommandNamesTheTokenAndTheScope() throws Exception {
        Map<String, String> scopesByCommand = Map.of(
                "import carts.csv", "catalog",
                "hold 5 --owner 42", "sell",
                "get 5", "read",
                "event get 7", "read",
                "owner 1", "feed",
                "watch", "feed",
                "backup denied.backup", "backup",
                "backup-feed denied", "backup");
        for (Map.Entry<String, String> entry : scopesByCommand.entrySet()) {
            CliResult result = runCommand("metrics", entry.getKey());
            assertThat(result.exitCode()).as(entry.getKey() + ": " + result).isEqualTo(ExitCode.ERROR);
            assertThat(result.errors()).as(entry.getKey()).contains("token \"metrics\"", entry.getValue());
        }
    }

    @Test
    void readerCopiesTheHistoryWithABackupToken() throws Exception {
        requireSuccess(CliResult.runCommand("reader-certificate", "edge=127.0.0.1", "--config", deployment.configFile));
        Path readerDirectory = copyFiles("edge", "ca.pem", "edge.pem", "edge-key.pem", "tokens");
        Files.writeString(
                readerDirectory.resolve("security/client-token"), "a-token-that-only-this-reader-accepts-0123456789\n");
        requireSuccess(runCommand("sell", "hold 77 --owner 5 --ttl 1h"));
        ReplicaConfig address = PortLayout.assignFreePorts(List.of("edge")).getFirst();
        Process reader = createProcess(
                        "backup",
                        "reader --name edge --data-dir data --http-port %d --grpc-port %d"
                                .formatted(address.httpPort(), address.grpcPort()))
                .directory(readerDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(readerDirectory.resolve("reader.log").toFile())
                .start();
        try {
            Programs.requirePrograms("curl");
            assertThat(Programs.runScript(
                            readerDirectory,
                            Map.of("TOKEN", TOKENS_BY_SCOPE.get("feed")),
                            "curl -sSf --retry 120 --retry-delay 1 --retry-all-errors --cacert security/ca.pem"
                                    + " -H \"Authorization: Bearer $TOKEN\" 'https://127.0.0.1:%d/v1/changes?from=oldest'"
                                            .formatted(address.httpPort())))
                    .contains("cursor");
        } finally {
            reader.destroyForcibly().waitFor();
        }
    }

    private static Path copyFiles(String directoryName, String... securityFiles) throws IOException {
        Path target = Files.createDirectories(directory.resolve(directoryName).resolve("security"));
        for (String name : securityFiles) {
            Files.copy(deployment.directory.resolve("security").resolve(name), target.resolve(name));
        }
        // The file may name the directory by its absolute path.
        Files.writeString(
                target.resolveSibling("cluster.toml"),
                Files.readString(deployment.configFile).replace(deployment.directory + "/", ""));
        return target.getParent();
    }

    private static CliResult runCommand(String scope, String arguments) throws IOException, InterruptedException {
        Path outputFile = directory.resolve("output.log");
        Path errorFile = directory.resolve("errors.log");
        Process process = createProcess(scope, arguments + " --timeout 60s")
                .directory(clientDirectory.toFile())
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile())
                .start();
        try {
            return new CliResult(process.waitFor(), Files.readString(outputFile), Files.readString(errorFile));
        } finally {
            process.destroyForcibly();
        }
    }

    private static ProcessBuilder createProcess(String scope, String arguments) {
        Stream<String> launcher = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                SeatlogCommand.class.getName());
        var builder =
                new ProcessBuilder(Stream.concat(launcher, Splitter.on(' ').splitToStream(arguments + " --config ."))
                        .toList());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("SEATLOG_TOKEN", TOKENS_BY_SCOPE.get(scope));
        return builder;
    }
}
