package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.server.connection.SecurityFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "reader-certificate", description = "Issue a read replica's certificate and key, where ca-key.pem is.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ReaderCertificateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--config",
            required = true,
            paramLabel = "F",
            defaultValue = "${env:SEATLOG_CONFIG}",
            description = "The cluster.toml, or its directory. Default: the environment variable SEATLOG_CONFIG.")
    private Path configFile;

    @Parameters(
            paramLabel = "NAME=HOST",
            description = "The reader's --name, and the host name or IP address at which clients reach it.")
    private String reader;

    @Override
    public Integer call() throws IOException {
        ClusterConfig config = ConnectionOptions.loadConfig(configFile);
        String[] parts = reader.split("=", 2);
        checkArgument(parts.length == 2, "reader is '%s'; expected NAME=HOST", reader);
        checkArgument(
                config.security().isPresent(), "%s has no [security], so a reader needs no certificate", configFile);
        checkArgument(
                !config.getReplicaNames().contains(parts[0]), "NAME is %s, a voter's; expected another name", parts[0]);
        for (Path file : SecurityFiles.issueReaderCertificate(
                config, PortLayout.createReplica(parts[0], parts[1], ReaderCommand.DEFAULT_HTTP_PORT))) {
            spec.commandLine().getOut().printf("Wrote %s.%n", file);
        }
        return ExitCode.OK;
    }
}
