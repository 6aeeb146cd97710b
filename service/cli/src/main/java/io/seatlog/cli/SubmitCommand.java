package io.seatlog.cli;

import io.seatlog.api.Operation;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatCommand;
import io.seatlog.client.SeatResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.node.ObjectNode;

/** The commands that change seats. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields
abstract class SubmitCommand extends RequestCommand {
    private final Operation operation;

    @Parameters(arity = "1..*", split = ",", paramLabel = "SEAT", description = "1 to 64 seats; all or none change.")
    private List<Integer> seats;

    @Option(names = "--owner", required = true, paramLabel = "ID", description = "A positive fan or cart ID.")
    private long owner;

    SubmitCommand(Operation operation) {
        this.operation = operation;
    }

    Duration getTtl() {
        return Duration.ZERO;
    }

    @Override
    public Integer call() throws IOException {
        try (SeatClient client = connection.openClient()) {
            return printResult(client.submit(chooseRequestId(), new SeatCommand(operation, seats, owner, getTtl()))
                    .join());
        }
    }

    /** Prints the fields of the HTTP API, and returns the exit code. */
    private int printResult(SeatResult result) throws IOException {
        return switch (result) {
            case SeatResult.Executed executed -> {
                ObjectNode json = createResultJson(result.requestId(), executed.status());
                executed.expiresAt().ifPresent(time -> json.put("expiresAtMs", time.toEpochMilli()));
                boolean isExpired = executed.isExpired();
                if (isExpired) {
                    json.put("expired", true);
                }
                executed.failedSeat().ifPresent(seat -> json.put("failedSeat", seat));
                yield printExecuted(result.requestId(), executed.status(), describeDetail(executed, isExpired), json);
            }
            case SeatResult.Refused refused -> printRefused(result.requestId(), refused.status(), refused.retryDelay());
            case SeatResult.Unknown unknown -> printUnknown(result.requestId(), unknown.status());
        };
    }

    private static String describeDetail(SeatResult.Executed executed, boolean isExpired) {
        if (executed.failedSeat().isPresent()) {
            return ": seat " + executed.failedSeat().getAsInt();
        }
        return executed.expiresAt().map(time -> describeExpiry(time, isExpired)).orElse("");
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
