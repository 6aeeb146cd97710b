package io.seatlog.cli;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.client.RequestIds;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatCommand;
import io.seatlog.client.SeatResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.node.ObjectNode;

/** The commands that change seats. */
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
@SuppressWarnings("NullAway.Init") // picocli sets the fields
abstract class SubmitCommand extends ClientCommand {
    private final Operation operation;

    @Parameters(arity = "1..*", split = ",", paramLabel = "SEAT", description = "1 to 64 seats; all or none change.")
    private List<Integer> seats;

    @Option(names = "--owner", required = true, paramLabel = "ID", description = "A positive fan or cart ID.")
    private long owner;

    @Option(
            names = "--request-id",
            paramLabel = "UUID",
            converter = RequestIdConverter.class,
            description = "The UUIDv7 of an earlier attempt, to retry it safely. Default: a new one.")
    private @Nullable UUID requestId;

    SubmitCommand(Operation operation) {
        this.operation = operation;
    }

    Duration getTtl() {
        return Duration.ZERO;
    }

    @Override
    public Integer call() throws IOException {
        try (SeatClient client = connection.openClient()) {
            UUID id = requestId == null ? RequestIds.createRequestId() : requestId;
            return printResult(client.submit(id, new SeatCommand(operation, seats, owner, getTtl()))
                    .join());
        }
    }

    /** Prints the fields of the HTTP API, and returns the exit code. */
    private int printResult(SeatResult result) throws IOException {
        ObjectNode json = OutputOptions.createJsonObject()
                .put("requestId", result.requestId().toString());
        String idText = " (request " + result.requestId() + ")";
        return switch (result) {
            case SeatResult.Executed executed -> {
                json.put("status", executed.status().name());
                executed.expiresAt().ifPresent(time -> json.put("expiresAtMs", time.toEpochMilli()));
                boolean isExpired = executed.isExpired();
                if (isExpired) {
                    json.put("expired", true);
                }
                executed.failedSeat().ifPresent(seat -> json.put("failedSeat", seat));
                output.printResult(executed.status() + describeDetail(executed, isExpired) + idText, json);
                // An earlier attempt may have executed, so neither may read as "nothing changed".
                if (executed.status() == Status.REQUEST_EXPIRED || executed.status() == Status.REQUEST_ID_CONFLICT) {
                    yield ExitCode.OUTCOME_UNKNOWN;
                }
                yield executed.isSuccessful() ? ExitCode.OK : ExitCode.EXECUTED_WITH_FAILURE;
            }
            case SeatResult.Refused refused -> {
                long delayMillis = refused.retryDelay().toMillis();
                json.put("status", refused.status().name()).put("retryAfterMs", delayMillis);
                output.printResult(
                        refused.status() + ": this attempt was refused; retry after " + delayMillis + " ms" + idText,
                        json);
                if (refused.status() == Status.NO_QUORUM) {
                    printUnavailableReplicas();
                }
                yield ExitCode.REFUSED;
            }
            case SeatResult.Unknown unknown -> {
                json.put("status", Status.OUTCOME_UNKNOWN.name());
                output.printResult(
                        "OUTCOME_UNKNOWN: the command may have executed; repeat it with --request-id "
                                + unknown.requestId(),
                        json);
                yield ExitCode.OUTCOME_UNKNOWN;
            }
        };
    }

    private static String describeDetail(SeatResult.Executed executed, boolean isExpired) {
        if (executed.status() == Status.REQUEST_EXPIRED) {
            return ": the request ID is older than the retry window; read the seats to learn their state";
        }
        if (executed.status() == Status.REQUEST_ID_CONFLICT) {
            return ": this ID has executed with another operation, owner, TTL, or list or order of the seats. If this is a"
                    + " retry, repeat the first command exactly, or read the seats: a new ID could execute it twice";
        }
        if (executed.failedSeat().isPresent()) {
            return ": seat " + executed.failedSeat().getAsInt();
        }
        String prefix = isExpired ? ", but EXPIRED: by this machine's clock, the hold ended at " : ": held until ";
        return executed.expiresAt().map(time -> prefix + time).orElse("");
    }

    /** {@link UUID#fromString} alone accepts a truncated ID, which would run the command again under another ID. */
    static final class RequestIdConverter implements ITypeConverter<UUID> {
        @Override
        public UUID convert(String text) {
            if (!text.matches("\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}")) {
                throw new TypeConversionException("'" + text + "' is not a UUIDv7");
            }
            return UUID.fromString(text);
        }
    }

    /** The replica checks the range too, but in the field and the unit of the API. */
    static final class TtlConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            Duration ttl = new DurationConverter().convert(text);
            if (ttl.isZero() || ttl.compareTo(Duration.ofHours(24)) > 0) {
                throw new TypeConversionException("'" + text + "' is out of range, expected 1ms to 24h");
            }
            return ttl;
        }
    }

    abstract static class WithTtl extends SubmitCommand {
        @Option(
                names = "--ttl",
                paramLabel = "DURATION",
                defaultValue = "10m",
                converter = TtlConverter.class,
                description = "How long the hold lasts from the first attempt, at most 24h. Default: ${DEFAULT-VALUE}.")
        private Duration ttl;

        WithTtl(Operation operation) {
            super(operation);
        }

        @Override
        Duration getTtl() {
            return ttl;
        }
    }

    @Command(name = "hold", description = "Hold seats that are free.")
    static final class Hold extends WithTtl {
        Hold() {
            super(Operation.HOLD);
        }
    }

    @Command(name = "extend", description = "Extend the owner's hold on seats.")
    static final class Extend extends WithTtl {
        Extend() {
            super(Operation.EXTEND);
        }
    }

    @Command(name = "release", description = "Free seats that the owner holds.")
    static final class Release extends SubmitCommand {
        Release() {
            super(Operation.RELEASE);
        }
    }

    @Command(name = "purchase", description = "Buy seats that the owner holds.")
    static final class Purchase extends SubmitCommand {
        Purchase() {
            super(Operation.PURCHASE);
        }
    }

    @Command(name = "refund", description = "Free seats that the owner has purchased.")
    static final class Refund extends SubmitCommand {
        Refund() {
            super(Operation.REFUND);
        }
    }
}
