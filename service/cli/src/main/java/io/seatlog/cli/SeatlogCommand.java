package io.seatlog.cli;

import io.seatlog.catalog.state.IdHashes;
import io.seatlog.server.metrics.BuildInfo;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/seatlog}. */
@Command(
        name = "seatlog",
        description = "A leaderless replicated log, and a seat inventory built on it.",
        mixinStandardHelpOptions = true,
        versionProvider = SeatlogCommand.ManifestVersion.class,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        usageHelpAutoWidth = true)
public final class SeatlogCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            ConfigureCommand.class,
            InitCommand.class,
            ServerCommand.class,
            ReaderCommand.class,
            ReaderCertificateCommand.class,
            EventCommands.class,
            CartCommands.class,
            ImportCommand.class,
            SubmitCommand.Hold.class,
            SubmitCommand.Extend.class,
            SubmitCommand.Release.class,
            SubmitCommand.Purchase.class,
            SubmitCommand.Refund.class,
            GetCommand.class,
            MapCommand.class,
            WatchCommand.class,
            OwnerCommand.class,
            StatusCommand.class,
            MemberCommand.class,
            UpgradeCommand.class,
            CapacityCommand.class,
            BackupCommand.class,
            BackupFeedCommand.class,
            AdvanceBackupCommand.class,
            VerifyBackupCommand.class,
            ExportBackupCommand.class,
            RewindBackupCommand.class,
            ExportSnapshotCommand.class,
            TokenCommand.class,
            RenewCommand.class,
            BenchCommand.class,
            AutoComplete.GenerateCompletion.class,
            HelpCommand.class);

    private SeatlogCommand() {}

    public static void main(String[] arguments) {
        // gRPC and the client library log through java.util.logging.
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
        List<Class<?>> subcommands = selectSubcommands(arguments.length == 0 ? "" : arguments[0]);
        boolean isServer =
                subcommands.equals(List.of(ServerCommand.class)) || subcommands.equals(List.of(ReaderCommand.class));
        if (isServer) {
            HangupSignal.ignoreSignal();
            AsyncErrorStream.installStream();
            ProcessSupervision.haltOnUncaughtException();
            IdHashes.setSeed(new SecureRandom().nextLong());
        }
        StandardOutput output = StandardOutput.installStream();
        CommandLine commandLine = createCommandLine(arguments);
        int exitCode =
                executeCommand(commandLine, arguments.length == 0 ? new String[] {"--help"} : arguments, isServer);
        commandLine.getOut().flush();
        Optional<String> outputFailure = output.findFailure();
        if (outputFailure.isPresent()) {
            System.err.println("seatlog: cannot write to standard output: " + outputFailure.get());
            // The exit code of a submission is its outcome, which a script must not mistake.
            if (exitCode == ExitCode.OK
                    && !(commandLine
                                    .getParseResult()
                                    .asCommandLineList()
                                    .getLast()
                                    .getCommand()
                            instanceof RequestCommand)) {
                exitCode = ExitCode.ERROR;
            }
        }
        if (isServer) {
            AsyncErrorStream.drainStream();
        }
        System.exit(exitCode);
    }

    private static int executeCommand(CommandLine commandLine, String[] arguments, boolean isServer) {
        try {
            return commandLine.execute(arguments);
        } catch (OutOfMemoryError error) {
            if (isServer) {
                throw error;
            }
            System.err.printf(
                    "seatlog: a heap of %d MiB is too small (%s); raise it, as with SEATLOG_JAVA_OPTS=-Xmx64g%n",
                    Runtime.getRuntime().maxMemory() >> 20, error.getMessage());
            return ExitCode.ERROR;
        }
    }

    /** Returns a parser that suffices for {@code arguments}. */
    static CommandLine createCommandLine(String... arguments) {
        var commandLine = new CommandLine(new SeatlogCommand());
        selectSubcommands(arguments.length == 0 ? "" : arguments[0]).forEach(commandLine::addSubcommand);
        ErrorReporter errorReporter = new ErrorReporter();
        return commandLine
                .registerConverter(Path.class, new PathConverter())
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionStrategy(SeatlogCommand::executeParsedCommand)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler(errorReporter);
    }

    /** Mistaken for {@code --if-version}, {@code --version} would end a command with exit code 0 and no effect. */
    private static int executeParsedCommand(ParseResult parseResult) {
        List<CommandLine> commands = parseResult.asCommandLineList();
        CommandLine last = commands.getLast();
        if (last.isVersionHelpRequested() && parseResult.originalArgs().size() > commands.size()) {
            throw new ParameterException(last, "'--version' prints the release, and allows no other argument");
        }
        return new RunLast().execute(parseResult);
    }

    /** Building the models of all subcommands by reflection would delay every client command. */
    private static List<Class<?>> selectSubcommands(String name) {
        for (Class<?> subcommand : SUBCOMMANDS) {
            Command command = subcommand.getAnnotation(Command.class);
            // help and generate-completion describe the others.
            if (command.name().equals(name) && !command.helpCommand()) {
                return List.of(subcommand);
            }
        }
        return SUBCOMMANDS;
    }

    static final class ManifestVersion implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"seatlog " + BuildInfo.getVersion()};
        }
    }
}
