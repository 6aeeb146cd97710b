package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import io.seatlog.api.members.Epoch;
import io.seatlog.cluster.EpochView;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.connection.SecurityFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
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

    private MemberCommand() {}

    @Command(name = "list", description = "Show the members of the current epoch.")
    static final class ListMembers implements Callable<Integer> {
        @Mixin
        private EpochOptions epochs;

        @Mixin
        private OutputOptions output;

        @Option(
                names = "--update-config",
                description = "Write the current epoch and its members into the cluster.toml.")
        private boolean updatesConfig;

        @Override
        public Integer call() throws IOException, InterruptedException {
            return epochs.runOnCurrentEpoch(view -> {
                printMembers(view);
                if (updatesConfig) {
                    return epochs.updateConfig(view);
                }
                if (epochs.isOutdated(view.config())) {
                    epochs.printError("the configuration file has other members; pass --update-config");
                }
                return ExitCode.OK;
            });
        }

        private static String describeRole(Epoch epoch, int memberId) {
            if (epoch.getPromotion().getReplacedIdsList().contains(memberId)) {
                return "leaving";
            }
            return epoch.getMembersList().stream().anyMatch(member -> member.getId() == memberId) ? "voter" : "learner";
        }

        private void printMembers(EpochView view) {
            Epoch epoch = view.epoch();
            ObjectNode json = OutputOptions.createJsonObject()
                    .put("epoch", epoch.getNumber())
                    .put("f", epoch.getF())
                    .put("e", epoch.getE());
            var members = json.putArray("members");
            var table = new TextTable("ID", "NAME", "ADDRESS", "STATE", "EPOCH", "ROLE", "FEED");
            view.getReplicas().forEach((id, replica) -> {
                EpochView.Answer answer = view.getAnswer(id);
                String address = replica.host() + ":" + replica.grpcPort();
                String state = answer.failure().isOk() ? answer.status().getState() : "UNREACHABLE";
                long number = answer.status().getEpoch().getNumber();
                String role = describeRole(epoch, id);
                boolean hasFeed = answer.status().getHistoryMicros() > epoch.getStartMicros();
                table.addRow(
                        id,
                        replica.name(),
                        address,
                        state,
                        number == 0 ? "-" : number,
                        role,
                        hasFeed ? "complete" : number == 0 ? "-" : "copying");
                members.addObject()
                        .put("id", id)
                        .put("name", replica.name())
                        .put("address", address)
                        .put("state", state)
                        .put("epoch", number)
                        .put("role", role)
                        .put("hasCompleteFeed", hasFeed);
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

        @Option(
                names = "--replace",
                paramLabel = "NAME",
                description = "Remove this member when the newcomers start to vote.")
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
            List<ReplicaConfig> earlierNewcomers = listEarlierNewcomers(view);
            if (earlierNewcomers.size() == newcomers.size()) {
                return repeatAddition(view, earlierNewcomers);
            }
            var added = new TreeMap<Integer, ReplicaConfig>();
            parseNewcomers(view).forEach(replica -> added.put(view.epoch().getNextMemberId() + added.size(), replica));
            Epoch successor = view.planAddition(added, replacedNames);
            ClusterConfig nextConfig = view.planConfig(successor);
            nextConfig.requireSecurityBeyondLoopback();
            List<String> names =
                    added.values().stream().map(ReplicaConfig::name).toList();
            for (String name : nextConfig.security().isPresent() ? names : List.<String>of()) {
                SecurityFiles.checkCertificateCanBeIssued(nextConfig, name);
            }
            int exitCode = epochs.changeEpoch(view, successor);
            if (exitCode == ExitCode.OK) {
                finishAddition(nextConfig, names, replacedNames);
            } else if (exitCode == ExitCode.OUTCOME_UNKNOWN) {
                epochs.printError("no certificate was issued. Repeat this command to make or finish the change.");
            }
            return exitCode;
        }

        /** Returns the newcomers that an earlier call has added. Its outcome may have been unknown. */
        private List<ReplicaConfig> listEarlierNewcomers(EpochView view) {
            return view.config().replicas().stream()
                    .filter(replica -> view.config().isAddedLater(replica.name())
                            && newcomers.contains(replica.name() + "=" + replica.host()))
                    .toList();
        }

        private int repeatAddition(EpochView view, List<ReplicaConfig> added) throws IOException, InterruptedException {
            List<String> names = added.stream().map(ReplicaConfig::name).toList();
            boolean areLearners = !Collections.disjoint(names, view.listLearnerNames());
            checkArgument(
                    !areLearners || Set.copyOf(names).equals(Set.copyOf(view.listLearnerNames())),
                    "the learners of epoch %s are %s, expected %s",
                    view.epoch().getNumber(),
                    view.listLearnerNames(),
                    names);
            List<String> leavingNames = areLearners ? view.listLeavingNames() : List.of();
            List<String> removedNames = epochs.selectFormerMembers(view, replacedNames);
            checkArgument(
                    Sets.difference(Set.copyOf(replacedNames), Set.copyOf(removedNames))
                            .equals(Set.copyOf(leavingNames)),
                    "%s was already added, and replaces %s, not %s. %s",
                    String.join(" and ", names),
                    leavingNames,
                    replacedNames,
                    areLearners
                            ? "Cancel that with 'seatlog member remove " + String.join(" ", names) + "'"
                            : "Use 'seatlog member remove'");
            for (ReplicaConfig replica : added) {
                checkArgument(
                        basePort == null || hasBasePort(replica, basePort),
                        "%s was already added with the HTTP port %s, but --base-port is %s",
                        replica.name(),
                        replica.httpPort(),
                        basePort);
            }
            int exitCode = epochs.confirmEpoch(view);
            if (exitCode != ExitCode.OK) {
                return exitCode;
            }
            epochs.saveConfig(view.config());
            if (areLearners) {
                finishAddition(view.config(), names, leavingNames);
            } else {
                epochs.getWriter()
                        .printf(
                                "%s: voting in epoch %d.%n",
                                String.join(", ", names), view.epoch().getNumber());
            }
            return removedNames.isEmpty() ? ExitCode.OK : epochs.finishRemoval(view, view.epoch(), removedNames, true);
        }

        /** The ports between the base port and its own belong to other replicas, or to former ones. */
        private static boolean hasBasePort(ReplicaConfig replica, int firstPort) {
            return replica.httpPort() >= firstPort && replica.httpPort() - firstPort <= ClusterConfig.MAX_REPLICA_COUNT;
        }

        /** A certificate names a member ID, which another newcomer can get until the change has started. */
        private void finishAddition(ClusterConfig config, List<String> names, List<String> leavingNames)
                throws IOException {
            PrintWriter writer = epochs.getWriter();
            for (String name : config.security().isPresent() ? names : List.<String>of()) {
                if (Files.notExists(config.security().orElseThrow().getCertificateFile(name))) {
                    SecurityFiles.issueCertificate(config, name).forEach(file -> writer.printf("Wrote %s.%n", file));
                }
            }
            writer.println(
                    "Copy the cluster.toml to the newcomers, and start them. They vote once all have copied the state:");
            names.forEach(name ->
                    writer.printf("  seatlog server --config cluster.toml --name %s --data-dir DIRECTORY%n", name));
            writer.println("Wait for 'seatlog status --wait 15m', and copy the cluster.toml to the other members.");
            leavingNames.forEach(name -> writer.printf("Only then stop %s, and delete its data directory.%n", name));
        }

        private List<ReplicaConfig> parseNewcomers(EpochView view) {
            List<ReplicaConfig> replicas = new ArrayList<>(view.getReplicas().values());
            int firstPort = basePort != null
                    ? basePort
                    : replicas.stream().mapToInt(ReplicaConfig::httpPort).min().orElseThrow();
            for (String newcomer : newcomers) {
                String[] parts = newcomer.split("=", 2);
                checkArgument(parts.length == 2, "replica is '%s', expected NAME=HOST", newcomer);
                checkArgument(
                        replicas.stream().noneMatch(replica -> replica.name().equals(parts[0])),
                        "%s is already a member, expected a new name",
                        parts[0]);
                replicas.add(PortLayout.createReplicaBeside(replicas, parts[0], parts[1], firstPort));
            }
            return replicas.subList(view.getReplicas().size(), replicas.size());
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
            return epochs.runOnCurrentEpoch(this::removeMembers);
        }

        /** An earlier call, whose outcome was unknown, may have removed some. */
        private int removeMembers(EpochView view) throws IOException, InterruptedException {
            List<String> removedNames = epochs.selectFormerMembers(view, names);
            List<String> remainingNames =
                    names.stream().filter(name -> !removedNames.contains(name)).toList();
            Epoch successor = remainingNames.isEmpty() ? view.epoch() : view.planRemoval(remainingNames);
            int exitCode = remainingNames.isEmpty() ? epochs.confirmEpoch(view) : epochs.changeEpoch(view, successor);
            if (exitCode != ExitCode.OK) {
                return exitCode;
            }
            if (remainingNames.isEmpty()) {
                epochs.saveConfig(view.config());
            }
            return epochs.finishRemoval(
                    view, successor, names, !view.listLearnerNames().containsAll(names));
        }
    }
}
