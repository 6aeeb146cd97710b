package io.seatlog.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that prints CSV, and fails if the output is incomplete. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields
abstract class ExportCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    abstract void writeCsv(Writer output) throws IOException;

    @Override
    public Integer call() throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        writeCsv(output);
        if (OutputOptions.hasWriteError(output)) {
            throw new IOException("cannot write to standard output, so the export is incomplete");
        }
        return ExitCode.OK;
    }
}
