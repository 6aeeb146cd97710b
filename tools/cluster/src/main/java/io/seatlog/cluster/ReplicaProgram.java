package io.seatlog.cluster;

import java.io.IOException;
import java.util.List;

/**
 * The program that a local cluster runs for each replica, from this JVM's class path. Both argument lists are followed
 * by {@code --config FILE --name NAME --data-dir DIRECTORY}. A started replica must answer {@code GetStatus}.
 *
 * @param initializeArguments prepare a replica's directory once, when the cluster is created; empty to skip that step
 * @param startArguments run the replica until SIGTERM
 */
public record ReplicaProgram(String mainClass, List<String> initializeArguments, List<String> startArguments) {
    public static final ReplicaProgram SEATLOG =
            new ReplicaProgram("io.seatlog.cli.SeatlogCommand", List.of("init"), List.of("server"));

    private static final String HAS_OWNER_PROPERTY = "seatlog.exitWithOwner";
    static final String HAS_OWNER_OPTION = "-D" + HAS_OWNER_PROPERTY + "=true";

    public ReplicaProgram {
        initializeArguments = List.copyOf(initializeArguments);
        startArguments = List.copyOf(startArguments);
    }

    /**
     * For the program to call at start-up: halts this JVM when the process that opened its cluster ends, even by
     * SIGKILL. That process holds the only write end of this one's standard input. Does nothing in any other JVM.
     */
    public static void haltWhenOwnerExits() {
        if (Boolean.getBoolean(HAS_OWNER_PROPERTY)) {
            Thread.ofPlatform().daemon().name("owner-monitor").start(() -> {
                try {
                    System.in.readAllBytes();
                } catch (IOException _) {
                    // A broken pipe also means that the owner has exited.
                }
                Runtime.getRuntime().halt(1);
            });
        }
    }
}
