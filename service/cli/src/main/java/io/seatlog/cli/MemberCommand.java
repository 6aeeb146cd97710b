package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.api.members.Epoch;
import io.seatlog.cluster.EpochView;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.connection.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "member",
        description = "List, add or remove the members of a running cluster.",
        subcommands = {MemberCommand.ListMembers.class, MemberCommand.Add.class, MemberCommand.Remove.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class MemberCommand {
    private static final String REMOVAL_ADVICE = "Stop %s, and delete its data directory.%n";

    private MemberCommand() {}

    @Command(name = "list", description = "Show the members of the current epoch.")
    static final class ListMembers implements Callable<Integer> {
        @Mixin
        private EpochOptions epochs;

        @Mixin
        private OutputOptions output;

        @Option(names = "--update-config", description = "Write the current members into the cluster.toml.")
        private boolean updatesConfig;

        @Override
        public Integer call() throws IOException, InterruptedException {
            return epochs.runOnCurrentEpoch(view -> {
                printMembers(view);
                if (updatesConfig) {
                    epochs.saveConfig(view.config());
                } else if (epochs.isOutdated(view.config())) {
                    epochs.printError("the configuration file has other members; pass --update-config");
                }
                return ExitCode.OK;
            });
        }

        private void printMembers(EpochView view) {
            Epoch epoch = view.epoch();
            ObjectNode json = OutputOptions.createJsonObject()
                    .put("epoch", epoch.getNumber())
                    .put("f", epoch.getF())
                    .put("e", epoch.getE());
            var members = json.putArray("members");
            var table = new TextTable("ID", "NAME", "ADDRESS", "STATE", "EPOCH");
            view.config().getReplicasById().forEach((id, replica) -> {
                EpochView.Answer answer = view.getAnswer(replica.name());
                String address = replica.host() + ":" + replica.grpcPort();
                String state = answer.failure().isOk() ? answer.status().getState() : "UNREACHABLE";
                long number = answer.status().getEpoch().getNumber();
                table.addRow(id, replica.name(), address, state, number == 0 ? "-" : number);
                members.addObject()
                        .put("id", id)
                        .put("name", replica.name())
                        .put("address", address)
                        .put("state", state)
                        .put("epoch", number);
            });
            output.printResult(
                    "Epoch %d: f = %d, e = %d%n%s".formatted(epoch.getNumber(), epoch.getF(), epoch.getE(), table),
                    json);
        }
    }

    @Command(name = "add", description = "Add members, issue their certificates, and update the cluster.toml.")
    static final class Add implements Callable<Integer> {
        @Mixin
        private EpochOptions epochs;

        @Parameters(
                paramLabel = "NAME=HOST",
                arity = "1..*",
                description = "A new name, and the host name or IP address at which peers and clients reach it.")
        private List<String> newcomers;

        @Option(names = "--replace", paramLabel = "NAME", description = "Remove this member in the same change.")
        private List<String> replacedNames = new ArrayList<>();

        @Option(
                names = "--base-port",
                paramLabel = "P",
                description = "HTTP uses the first port from P that no member on that host has, gRPC 100 more and peers"
                        + " 200 more. Default: the lowest HTTP port of a member.")
        private @Nullable Integer basePort;

        @Override
        public Integer call() throws IOException, InterruptedException {
            return epochs.runOnCurrentEpoch(this::addMembers);
        }

        private int addMembers(EpochView view) throws IOException, InterruptedException {
            List<ReplicaConfig> added = parseNewcomers(view.config());
            var addedById = new TreeMap<Integer, ReplicaConfig>();
            added.forEach(replica -> addedById.put(view.epoch().getNextMemberId() + addedById.size(), replica));
            Epoch successor = view.planMembers(addedById, replacedNames);
            ClusterConfig nextConfig = view.planConfig(successor);
            nextConfig.requireSecurityBeyondLoopback();
            List<Path> issuedFiles = new ArrayList<>();
            int exitCode = ExitCode.REFUSED;
            try {
                for (ReplicaConfig replica : nextConfig.security().isPresent() ? added : List.<ReplicaConfig>of()) {
                    issuedFiles.addAll(SecurityFiles.issueCertificate(nextConfig, replica.name()));
                }
                exitCode = ExitCode.OUTCOME_UNKNOWN;
                exitCode = epochs.changeEpoch(view, successor);
            } finally {
                // Another member may get their IDs.
                for (Path file : exitCode == ExitCode.REFUSED ? issuedFiles : List.<Path>of()) {
                    Files.delete(file);
                }
            }
            if (exitCode == ExitCode.OK) {
                printNextSteps(added, issuedFiles);
            }
            return exitCode;
        }

        private void printNextSteps(List<ReplicaConfig> added, List<Path> issuedFiles) {
            issuedFiles.forEach(file -> epochs.getWriter().printf("Wrote %s.%n", file));
            epochs.getWriter()
                    .println("Copy the cluster.toml to every machine. A newcomer counts as down until it serves:");
            for (ReplicaConfig replica : added) {
                epochs.getWriter().printf("""
                                  seatlog init   --config cluster.toml --name %1$s --data-dir DIRECTORY
                                  seatlog server --config cluster.toml --name %1$s --data-dir DIRECTORY
                                """, replica.name());
            }
            replacedNames.forEach(name -> epochs.getWriter().printf(REMOVAL_ADVICE, name));
        }

        private List<ReplicaConfig> parseNewcomers(ClusterConfig config) {
            List<ReplicaConfig> replicas = new ArrayList<>(config.replicas());
            int firstPort = basePort != null
                    ? basePort
                    : replicas.stream().mapToInt(ReplicaConfig::httpPort).min().orElseThrow();
            for (String newcomer : newcomers) {
                String[] parts = newcomer.split("=", 2);
                checkArgument(parts.length == 2, "replica is '%s', expected NAME=HOST", newcomer);
                checkArgument(
                        !config.getReplicaNames().contains(parts[0]),
                        "%s is already a member, expected a new name",
                        parts[0]);
                replicas.add(PortLayout.createReplicaBeside(replicas, parts[0], parts[1], firstPort));
            }
            return replicas.subList(config.replicas().size(), replicas.size());
        }
    }

    @Command(name = "remove", description = "Remove members, and update the cluster.toml.")
    static final class Remove implements Callable<Integer> {
        @Mixin
        private EpochOptions epochs;

        @Parameters(paramLabel = "NAME", arity = "1..*", description = "A member, which may be down.")
        private List<String> names;

        @Override
        public Integer call() throws IOException, InterruptedException {
            return epochs.runOnCurrentEpoch(view -> {
                int exitCode = epochs.changeEpoch(view, view.planMembers(new TreeMap<>(), names));
                if (exitCode == ExitCode.OK) {
                    names.forEach(name -> epochs.getWriter().printf(REMOVAL_ADVICE, name));
                    epochs.getWriter().println("Copy the cluster.toml to every machine.");
                }
                return exitCode;
            });
        }
    }
}
