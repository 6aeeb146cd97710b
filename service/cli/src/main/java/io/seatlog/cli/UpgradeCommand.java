package io.seatlog.cli;

import io.seatlog.cluster.EpochView;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "upgrade",
        description = "Show or raise the cluster version, which selects commands and formats.",
        subcommands = {UpgradeCommand.ShowStatus.class, UpgradeCommand.Finalize.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class UpgradeCommand {
    private UpgradeCommand() {}

    private static String describeNextStep(EpochView view) {
        int version = view.epoch().getClusterVersion();
        Optional<Integer> commonVersion = view.findCommonVersion();
        if (commonVersion.isEmpty()) {
            return "Not every member answers, so the cluster version cannot be raised.";
        }
        return commonVersion.get() > version
                ? "Every member supports version %d. 'seatlog upgrade finalize' raises it unless a reader is too old, and rules out a rollback."
                        .formatted(commonVersion.get())
                : "Version %d is the highest that every member supports.".formatted(version);
    }

    @Command(name = "status", description = "Show the cluster version, and the binary of each member.")
    static final class ShowStatus implements Callable<Integer> {
        @Mixin
        private EpochOptions epochs;

        @Mixin
        private OutputOptions output;

        @Override
        public Integer call() throws IOException, InterruptedException {
            return epochs.runOnCurrentEpoch(view -> {
                int version = view.epoch().getClusterVersion();
                ObjectNode json = OutputOptions.createJsonObject()
                        .put("clusterVersion", version)
                        .put("canFinalize", view.findCommonVersion().orElse(version) > version);
                var members = json.putArray("members");
                var table = new TextTable("NAME", "RELEASE", "SUPPORTS UP TO");
                for (Map.Entry<Integer, ReplicaConfig> replica :
                        view.getReplicas().entrySet()) {
                    String name = replica.getValue().name();
                    EpochView.Answer answer = view.getAnswer(replica.getKey());

                    ObjectNode member = members.addObject().put("name", name);
                    if (answer.failure().isOk()) {
                        table.addRow(
                                name,
                                answer.status().getVersion(),
                                answer.status().getMaxClusterVersion());
                        member.put("release", answer.status().getVersion())
                                .put("maxClusterVersion", answer.status().getMaxClusterVersion());
                    } else {
                        table.addRow(name, "UNREACHABLE", "-");
                    }
                }
                output.printResult(
                        "Cluster version %d%n%s%n%s".formatted(version, table, describeNextStep(view)), json);
                return ExitCode.OK;
            });
        }
    }

    @Command(
            name = "finalize",
            description =
                    "Raise the cluster version to the highest that every member supports. Older binaries no longer start.")
    static final class Finalize implements Callable<Integer> {
        @Mixin
        private EpochOptions epochs;

        @Override
        public Integer call() throws IOException, InterruptedException {
            return epochs.runOnCurrentEpoch(view -> {
                int version = view.epoch().getClusterVersion();
                Optional<Integer> commonVersion = view.findCommonVersion();
                if (commonVersion.orElse(version) > version) {
                    return EpochOptions.waitForReaders(
                            epochs.changeEpoch(view, view.planVersion(commonVersion.orElseThrow())));
                }
                boolean isUpToDate = commonVersion.isPresent()
                        && view.getReplicas().keySet().stream()
                                .allMatch(id -> view.getAnswer(id).status().getMaxClusterVersion() == version);
                if (isUpToDate) {
                    epochs.getWriter().println(describeNextStep(view));
                    return EpochOptions.waitForReaders(epochs.confirmEpoch(view));
                }
                epochs.printError("nothing has changed. " + describeNextStep(view) + " See 'seatlog upgrade status'.");
                return ExitCode.REFUSED;
            });
        }
    }
}
