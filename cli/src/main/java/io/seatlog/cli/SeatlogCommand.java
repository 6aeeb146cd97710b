package io.seatlog.cli;

import java.util.Objects;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/seatlog}. */
@Command(
        name = "seatlog",
        description = "A leaderless replicated log, and a seat inventory built on it.",
        mixinStandardHelpOptions = true,
        versionProvider = SeatlogCommand.ManifestVersion.class,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        usageHelpAutoWidth = true,
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            ConfigureCommand.class,
            InitCommand.class,
            ServerCommand.class,
            SubmitCommand.Hold.class,
            SubmitCommand.Extend.class,
            SubmitCommand.Release.class,
            SubmitCommand.Purchase.class,
            SubmitCommand.Refund.class,
            GetCommand.class,
            MapCommand.class,
            WatchCommand.class,
            StatusCommand.class,
            BackupCommand.class,
            RenewCommand.class,
            BenchCommand.class,
            AutoComplete.GenerateCompletion.class,
            HelpCommand.class,
        })
public final class SeatlogCommand {
    private SeatlogCommand() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments.length == 0 ? new String[] {"--help"} : arguments));
    }

    static CommandLine createCommandLine() {
        ErrorReporter errorReporter = new ErrorReporter();
        return new CommandLine(new SeatlogCommand())
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler(errorReporter);
    }

    static final class ManifestVersion implements IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = SeatlogCommand.class.getPackage().getImplementationVersion();
            return new String[] {"seatlog " + Objects.requireNonNullElse(version, "(unpackaged build)")};
        }
    }
}
