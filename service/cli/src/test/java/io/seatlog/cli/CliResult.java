package io.seatlog.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The outcome of running the seatlog command in this JVM. */
record CliResult(int exitCode, String output, String errors) {
    static CliResult runCommand(Object... arguments) {
        var output = new StringWriter();
        var errors = new StringWriter();
        String[] texts = Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new);
        int exitCode = SeatlogCommand.createCommandLine(texts)
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(errors, true))
                .execute(texts);
        return new CliResult(exitCode, output.toString(), errors.toString());
    }

    JsonNode parseJson() {
        return JsonMapper.shared().readTree(output);
    }
}
