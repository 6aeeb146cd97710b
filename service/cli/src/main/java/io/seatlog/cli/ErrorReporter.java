package io.seatlog.cli;

import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Reports a command's exception as a message and an exit code. The stack trace is logged at level DEBUG. */
final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        PrintWriter errors = command.getErr();
        errors.println("seatlog: " + exception.getMessage());
        UnmatchedArgumentException.printSuggestions(exception, errors);
        errors.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return ExitCode.INVALID_INPUT;
    }

    @Override
    public int handleExecutionException(Exception exception, CommandLine command, ParseResult parseResult) {
        LoggerFactory.getLogger(ErrorReporter.class).debug("The command failed", exception);
        Throwable cause = unwrapCause(exception);
        command.getErr().println("seatlog: " + describeFailure(cause));
        return cause instanceof IllegalArgumentException ? ExitCode.INVALID_INPUT : ExitCode.ERROR;
    }

    private static Throwable unwrapCause(Throwable failure) {
        Throwable cause = failure.getCause();
        boolean isWrapper = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || (failure instanceof UncheckedIOException
                        && String.valueOf(cause).equals(failure.getMessage()));
        return isWrapper && cause != null ? unwrapCause(cause) : failure;
    }

    /** The message of most file system exceptions is only a path. */
    private static String describeFailure(Throwable failure) {
        String message = failure.getMessage();
        return switch (failure) {
            case NoSuchFileException _ -> message + ": no such file or directory";
            case AccessDeniedException _ -> message + ": permission denied";
            case FileAlreadyExistsException _, NotDirectoryException _ -> message + ": exists and is not a directory";
            default -> message == null ? failure.toString() : message;
        };
    }
}
