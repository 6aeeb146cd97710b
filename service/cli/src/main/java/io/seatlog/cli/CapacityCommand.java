package io.seatlog.cli;

import io.seatlog.cluster.EpochView;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "capacity", description = "Show or raise seat_count and catalog_seats of a running cluster.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class CapacityCommand implements Callable<Integer> {
    @Mixin
    private EpochOptions epochs;

    @Mixin
    private OutputOptions output;

    @Parameters(
            paramLabel = "KEY=VALUE",
            arity = "0..*",
            description = "A setting and its new value, which every member's heap must hold.")
    private Map<String, Long> capacity = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        return epochs.runOnCurrentEpoch(this::raiseCapacity);
    }

    private int raiseCapacity(EpochView view) throws IOException, InterruptedException {
        ClusterConfig current = view.config().withCapacity(view.epoch().getCapacityMap());
        ClusterConfig next = current.withCapacity(capacity);
        int exitCode = next.settings().equals(current.settings())
                ? capacity.isEmpty() ? ExitCode.OK : EpochOptions.waitForReaders(epochs.confirmEpoch(view))
                : EpochOptions.waitForReaders(epochs.startEpoch(view, view.planCapacity(capacity)));
        if (exitCode == ExitCode.OK) {
            var text = new StringJoiner(System.lineSeparator());
            ObjectNode json = OutputOptions.createJsonObject();
            for (Setting setting : ClusterConfig.GROWING_SETTINGS) {
                text.add(setting.getKey() + " = " + next.getSetting(setting));
                json.put(setting.getKey(), next.getSetting(setting));
            }
            output.printResult(text.toString(), json);
        }
        return exitCode;
    }
}
