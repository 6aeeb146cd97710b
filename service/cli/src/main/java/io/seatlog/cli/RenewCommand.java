package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.config.SecurityConfig;
import io.seatlog.server.connection.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "renew",
        description = "Create a new certificate authority, certificates and client token for an existing cluster.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class RenewCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--config", required = true, paramLabel = "F", description = "The cluster.toml. It is not changed.")
    private Path configFile;

    @Option(names = "--output-dir", required = true, paramLabel = "D", description = "The directory to create.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        checkArgument(Files.notExists(outputDirectory), "%s exists: choose another --output-dir", outputDirectory);
        SecurityFiles.generateFiles(
                ConnectionOptions.loadConfig(configFile).withSecurity(new SecurityConfig(outputDirectory)));
        spec.commandLine()
                .getOut()
                .printf(
                        "Wrote %s/. No replica uses it yet: see 'Rotate credentials' in docs/deployment.md.%n",
                        outputDirectory);
        return ExitCode.OK;
    }
}
