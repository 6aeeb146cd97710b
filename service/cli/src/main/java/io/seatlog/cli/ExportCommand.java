package io.seatlog.cli;

import io.seatlog.server.backup.StateExport;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that prints CSV, and fails if the output is incomplete. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields
abstract class ExportCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(
            names = "--content",
            paramLabel = "C",
            description = "seats (default): the held and sold numbered seats. catalog: all events and carts."
                    + " import: the events and sold carts, for 'seatlog import'.")
    private StateExport.Content content = StateExport.Content.SEATS;

    abstract void writeCsv(StateExport export) throws IOException;

    @Override
    public Integer call() throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        writeCsv(new StateExport(content, output, notice -> {
            // Both streams can go to one terminal or file, where the notice would split a buffered row.
            output.flush();
            spec.commandLine().getErr().println(notice);
        }));
        if (OutputOptions.hasWriteError(output)) {
            throw new IOException("cannot write to standard output, so the export is incomplete");
        }
        return ExitCode.OK;
    }
}
