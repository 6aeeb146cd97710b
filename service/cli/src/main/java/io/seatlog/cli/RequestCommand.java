package io.seatlog.cli;

import io.seatlog.api.Status;
import io.seatlog.client.RequestIds;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.node.ObjectNode;

/** A command that submits one request, and whose exit code is that request's outcome. */
@Command(
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:Executed with the status OK",
            "1:Error",
            "2:Invalid input",
            "3:Executed with another status; nothing changed",
            "4:Refused; this attempt never executes",
            "5:Outcome unknown; repeat the first command with the same --request-id"
        })
abstract class RequestCommand extends ClientCommand {
    @Option(
            names = "--request-id",
            paramLabel = "UUID",
            converter = RequestIdConverter.class,
            description = "The UUIDv7 of an earlier attempt, to retry it safely. Default: a new one.")
    private @Nullable UUID requestIdOption;

    UUID chooseRequestId() {
        return requestIdOption == null ? RequestIds.createRequestId() : requestIdOption;
    }

    static ObjectNode createResultJson(UUID requestId, Status status) {
        return OutputOptions.createJsonObject()
                .put("requestId", requestId.toString())
                .put("status", status.name());
    }

    static String describeExpiry(Instant expiry, boolean isExpired) {
        return (isExpired ? ", but EXPIRED: by this machine's clock, the hold ended at " : ": held until ") + expiry;
    }

    /** Like the methods below, it returns the exit code. */
    int printExecuted(UUID requestId, Status status, String detail, ObjectNode json) {
        output.printResult(status + detail + " (request " + requestId + ")", json);
        return status == Status.OK ? ExitCode.OK : ExitCode.EXECUTED_WITH_FAILURE;
    }

    int printRefused(UUID requestId, Status status, Duration retryDelay) throws IOException {
        output.printResult(
                status + ": this attempt was refused; retry after " + retryDelay.toMillis() + " ms (request "
                        + requestId + ")",
                createResultJson(requestId, status).put("retryAfterMs", retryDelay.toMillis()));
        if (status == Status.NO_QUORUM) {
            printUnavailableReplicas();
        }
        return ExitCode.REFUSED;
    }

    int printUnknown(UUID requestId, Status status) {
        String advice = switch (status) {
            case REQUEST_EXPIRED ->
                "the request ID is older than the retry window; read the seats, the cart or the event to learn their state (request %s)";
            case REQUEST_ID_CONFLICT ->
                "this ID has executed with other arguments, or another order of the seats. If this is a retry, repeat the first command exactly, or read the seats: a new ID could execute it twice (request %s)";
            default -> "the command may have executed; repeat it with --request-id %s";
        };
        output.printResult(status + ": " + advice.formatted(requestId), createResultJson(requestId, status));
        return ExitCode.OUTCOME_UNKNOWN;
    }

    static final class RequestIdConverter implements ITypeConverter<UUID> {
        @Override
        public UUID convert(String text) {
            try {
                return RequestIds.parseRequestId(text);
            } catch (IllegalArgumentException _) {
                throw new TypeConversionException("'" + text + "' is not a UUIDv7");
            }
        }
    }
}
