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

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean isJson;

    static ObjectNode createJsonObject() {
        return JsonNodeFactory.instance.objectNode();
    }

    void printResult(String text, ObjectNode json) {
        PrintWriter output = spec.commandLine().getOut();
        output.println(isJson ? json.toString() : text);
    }
}
