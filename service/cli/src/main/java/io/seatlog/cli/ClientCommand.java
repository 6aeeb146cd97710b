package io.seatlog.cli;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;

/** A command that talks to a running cluster. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields
abstract class ClientCommand implements Callable<Integer> {
    private static final Duration DIAGNOSIS_TIMEOUT = Duration.ofSeconds(2);

    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    /** Passes the result of {@code read} to {@code printer}, or reports that no replica answered. Returns the exit code. */
    <T> int printRead(CompletableFuture<T> read, Consumer<T> printer) throws IOException {
        try {
            printer.accept(read.join());
            return ExitCode.OK;
        } catch (CompletionException exception) {
            if (!(exception.getCause() instanceof StatusRuntimeException failure)
                    || failure.getStatus().getCode() == Status.Code.UNAUTHENTICATED
                    || failure.getStatus().getCode() == Status.Code.PERMISSION_DENIED) {
                throw exception;
            }
            if (failure.getStatus().getCode() == Status.Code.NOT_FOUND) {
                output.printError(String.valueOf(failure.getStatus().getDescription()));
                return ExitCode.EXECUTED_WITH_FAILURE;
            }
            if (failure.getStatus().getCode() == Status.Code.OUT_OF_RANGE) {
                output.printError(String.valueOf(failure.getStatus().getDescription()));
                return ExitCode.CURSOR_EXPIRED;
            }
            output.printError("the read failed: " + ReplicaProbe.describeFailure(failure.getStatus()));
            return ReplicaProbe.selectExitCode(printUnavailableReplicas());
        }
    }

    /** A stopped cluster and a lost quorum end a request alike, but need different remedies. */
    List<ReplicaProbe> printUnavailableReplicas() throws IOException {
        List<ReplicaProbe> probes = ReplicaProbe.probeReplicas(connection, DIAGNOSIS_TIMEOUT);
        for (ReplicaProbe probe : probes) {
            if (!probe.status().getReady()) {
                output.printError(probe.describeState());
            }
        }
        return probes;
    }
}
