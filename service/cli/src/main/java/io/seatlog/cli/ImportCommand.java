package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.api.ReplicaStatus;
import io.seatlog.cli.imports.ImportPlan;
import io.seatlog.cli.imports.ImportStalledException;
import io.seatlog.cli.imports.Importer;
import io.seatlog.cli.imports.RateRange;
import io.seatlog.cli.imports.SalesDetector;
import io.seatlog.client.CatalogClient;
import io.seatlog.client.ClientOptions;
import io.seatlog.cluster.AdminConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "import",
        description = "Load events and sold carts from CSV files. Run it again to resume.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:Everything is loaded, and each event has the state that its rows name",
            "1:Error",
            "2:A file is invalid; nothing changed",
            "3:Some events or carts failed or differ; the others are loaded",
            "4:The cluster executed nothing for --timeout"
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ImportCommand extends ClientCommand {
    /** An ID takes 8 bytes, and is copied once for sorting. */
    private static final int HEAP_BYTES_PER_SORTED_ID = 32;

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description =
                    "A section per row, with the columns event, section, kind, capacity and optionally row_length,"
                            + " row_lengths, state, opens_at, limit_group and ticket_limit; or an item of a sold cart, with event,"
                            + " section, cart, owner, first_seat, count and optionally transferred.")
    private List<Path> files;

    @Option(
            names = "--max-rate",
            paramLabel = "R",
            description = "Carts per second. Default: what the cluster has to spare.")
    private long maxRate = Long.MAX_VALUE;

    @Option(
            names = "--min-rate",
            paramLabel = "R",
            description = "The carts per second below which it does not yield to sales. Default: ${DEFAULT-VALUE}.")
    private long minRate = 2_000;

    @Option(names = "--check", description = "Only check the files.")
    private boolean isCheckOnly;

    @Override
    public Integer call() throws IOException {
        checkArgument(maxRate > 0, "--max-rate is %s, expected at least 1", maxRate);
        checkArgument(minRate > 0, "--min-rate is %s, expected at least 1", minRate);
        if (isCheckOnly) {
            ImportPlan plan = checkFiles();
            output.printResult(
                    String.format(
                            Locale.ROOT, "valid: %,d events and %,d carts", plan.getEventCount(), plan.getCartCount()),
                    OutputOptions.createJsonObject()
                            .put("events", plan.getEventCount())
                            .put("carts", plan.getCartCount()));
            return ExitCode.OK;
        }
        ClientOptions options = connection.loadClientOptions();
        ImportPlan plan = checkFiles();
        try (var client = new CatalogClient(options);
                var admin = new AdminConnection(connection.loadReplicas().getFirst(), connection.loadCredentials());
                ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor()) {
            var sales = new SalesDetector(() -> fetchExecutedCount(admin));
            var _ = sampler.scheduleWithFixedDelay(sales::takeSample, 0, 1, TimeUnit.SECONDS);
            var importer = new Importer(
                    plan,
                    client::submit,
                    client::getEvent,
                    new RateRange((double) minRate, (double) maxRate),
                    sales,
                    connection.getTimeout(),
                    output::printError);
            try {
                importer.runImport();
            } catch (ImportStalledException exception) {
                output.printError(exception.getMessage() + "; run the same import again to resume it");
                printUnavailableReplicas();
                return ExitCode.REFUSED;
            } finally {
                printSummary(importer);
            }
            return importer.events.failed + importer.carts.failed == 0 ? ExitCode.OK : ExitCode.EXECUTED_WITH_FAILURE;
        }
    }

    private static OptionalLong fetchExecutedCount(AdminConnection admin) {
        return admin.fetchStatus(Duration.ofSeconds(1)).filter(ReplicaStatus::getReady).stream()
                .mapToLong(status -> status.getMetricsOrDefault("executed_commands_total", 0))
                .findAny();
    }

    private ImportPlan checkFiles() throws IOException {
        int maxSortedIds = Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SORTED_ID, 1, 1 << 30);
        return ImportPlan.checkFiles(files, maxSortedIds, output::printError);
    }

    private void printSummary(Importer importer) {
        ObjectNode json = OutputOptions.createJsonObject();
        String text = describeCounts("events", importer.events, json)
                + String.format(Locale.ROOT, ", %,d opened%n", importer.getOpenedCount())
                + describeCounts("carts", importer.carts, json);
        json.withObjectProperty("events").put("opened", importer.getOpenedCount());
        output.printResult(text, json);
    }

    /** Also adds the counts to {@code json}. */
    private static String describeCounts(String name, Importer.Counts counts, ObjectNode json) {
        json.putObject(name)
                .put("created", counts.created)
                .put("existing", counts.existing)
                .put("failed", counts.failed);
        return String.format(
                Locale.ROOT,
                "%s: %,d created, %,d existing, %,d failed",
                name,
                counts.created,
                counts.existing,
                counts.failed);
    }
}
