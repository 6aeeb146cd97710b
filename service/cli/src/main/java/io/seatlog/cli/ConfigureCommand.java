package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.server.backup.BackupFile;
import io.seatlog.server.connection.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "configure",
        description = "Create a new cluster's cluster.toml, certificate authority, certificates and client token.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ConfigureCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "NAME=HOST",
            arity = "1..*",
            description = "A replica, and the host name or IP address at which peers and clients reach it.")
    private List<String> members;

    @Option(names = "--output-dir", required = true, paramLabel = "D", description = "Receives the files.")
    private Path outputDirectory;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            defaultValue = "7000",
            description = "HTTP uses P, gRPC P+100 and peers P+200, plus 1 for each earlier replica on the same host."
                    + " Default: ${DEFAULT-VALUE}.")
    private int basePort;

    @Option(names = "--backup", paramLabel = "FILE", description = "Start the new cluster from this backup.")
    private @Nullable Path backupFile;

    @Override
    public Integer call() throws IOException {
        Path configFile = outputDirectory.resolve(LocalCluster.CONFIG_FILE_NAME);
        var security = new SecurityConfig(outputDirectory.resolve("security"));
        ClusterConfig config = ClusterConfig.create(parseMembers()).withSecurity(security);
        if (backupFile != null) {
            config = BackupFile.verifyFile(backupFile).applyTo(config);
        }
        for (Path path : List.of(configFile, security.directory())) {
            checkArgument(Files.notExists(path), "%s exists: choose another --output-dir", path);
        }
        SecurityFiles.generateFiles(config);
        ConfigFile.saveConfig(config, configFile);
        spec.commandLine()
                .getOut()
                .printf(
                        """
                Wrote %s and %s/.
                Every machine needs cluster.toml, security/ca.pem and security/client-token.
                Replica NAME also needs security/NAME.pem and security/NAME-key.pem. None needs security/ca-key.pem.
                After 'token add', every replica and reader also needs security/tokens.
                On each replica's machine, run 'init' once and then 'server':
                  seatlog init   --config cluster.toml --name NAME --data-dir DIRECTORY%s
                  seatlog server --config cluster.toml --name NAME --data-dir DIRECTORY
                """,
                        configFile,
                        configFile.resolveSibling("security"),
                        backupFile == null ? "" : " --backup " + backupFile.getFileName());
        return ExitCode.OK;
    }

    private List<ReplicaConfig> parseMembers() {
        List<ReplicaConfig> replicas = new ArrayList<>();
        for (String member : members) {
            String[] parts = member.split("=", 2);
            checkArgument(parts.length == 2, "replica is '%s', expected NAME=HOST", member);
            replicas.add(PortLayout.createReplicaBeside(replicas, parts[0], parts[1], basePort));
        }
        return replicas;
    }
}
