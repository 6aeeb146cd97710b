package io.seatlog.cli;

import java.io.PrintWriter;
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

    @Option(names = "--json", description = "Print JSON, one object per line.")
    private boolean isJson;

    static ObjectNode createJsonObject() {
        return JsonNodeFactory.instance.objectNode();
    }

    /** Flushes {@code writer}. System.out swallows the error of a full disk or a closed pipe before the writer sees it. */
    static boolean hasWriteError(PrintWriter writer) {
        return writer.checkError() || System.out.checkError();
    }

    boolean isJson() {
        return isJson;
    }

    PrintWriter getWriter() {
        return spec.commandLine().getOut();
    }

    void printError(String message) {
        spec.commandLine().getErr().println("seatlog: " + message);
    }

    void printResult(String text, ObjectNode json) {
        getWriter().println(isJson ? json.toString() : text);
    }
}
