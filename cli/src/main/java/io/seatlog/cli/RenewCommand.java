package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.config.ClusterConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.server.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "renew",
        description = "Create a new certificate authority, certificates and client token for an existing cluster.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class RenewCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "F", description = "The cluster.toml. It is not changed.")
    private Path configFile;

    @Option(names = "--output-dir", required = true, paramLabel = "D", description = "The directory to create.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        checkArgument(Files.notExists(outputDirectory), "%s exists: choose another --output-dir", outputDirectory);
        SecurityFiles.generateFiles(ClusterConfig.load(configFile).withSecurity(new SecurityConfig(outputDirectory)));
        return ExitCode.OK;
    }
}
