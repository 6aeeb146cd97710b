package io.seatlog.cli;

import io.grpc.StatusRuntimeException;
import java.io.PrintWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Prints a client command's result as text or as JSON. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class OutputOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean isJson;

    static ObjectNode createJsonObject() {
        return JsonNodeFactory.instance.objectNode();
    }

    /** Passes the result of {@code read} to {@code printer}, or reports that no replica answered. Returns the exit code. */
    <T> int printRead(CompletableFuture<T> read, Consumer<T> printer) {
        try {
            printer.accept(read.join());
            return ExitCode.OK;
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof StatusRuntimeException failure)) {
                throw e;
            }
            spec.commandLine()
                    .getErr()
                    .printf("seatlog: no replica answered the read (%s); see 'seatlog status'%n", failure.getMessage());
            return ExitCode.REFUSED;
        }
    }

    void printResult(String text, ObjectNode json) {
        PrintWriter output = spec.commandLine().getOut();
        output.println(isJson ? json.toString() : text);
    }
}
