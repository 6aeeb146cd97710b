package io.seatlog.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.seatlog.api.Command;
import io.seatlog.api.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the usual JSON of a command: each field once, no escape, and only numbers that are whole and not negative. Jackson reads all
 * other text, and reports every error. See journal/commands-over-http.md.
 */
final class CommandScanner {
    static final List<String> COMMAND_FIELDS = List.of("requestId", "operation", "seats", "owner", "ttlMs");

    private static final List<Operation> OPERATIONS =
            List.of(Operation.HOLD, Operation.RELEASE, Operation.PURCHASE, Operation.EXTEND, Operation.REFUND);

    private static final int MAX_DIGITS = 19;

    private final byte[] json;
    private final Command.Builder command = Command.newBuilder();
    private int position;

    private CommandScanner(byte[] json) {
        this.json = json;
    }

    /** Returns null unless {@code json} has the usual form. */
    static @Nullable Command scanCommand(byte[] json) {
        return new CommandScanner(json).scanObject();
    }

    private @Nullable Command scanObject() {
        if (!skipToken('{')) {
            return null;
        }
        int fieldMask = 0;
        do {
            String name = scanString();
            int fieldIndex = name == null ? -1 : COMMAND_FIELDS.indexOf(name);
            if (fieldIndex < 0 || (fieldMask >> fieldIndex & 1) != 0 || !skipToken(':') || !scanValue(name)) {
                return null;
            }
            fieldMask |= 1 << fieldIndex;
        } while (skipToken(','));
        fieldMask |= 1 << COMMAND_FIELDS.indexOf("ttlMs");
        boolean isComplete = Integer.bitCount(fieldMask) == COMMAND_FIELDS.size() && skipToken('}');
        skipWhitespace();
        return isComplete && position == json.length ? command.build() : null;
    }

    private boolean scanValue(@Nullable String name) {
        return switch (name) {
            case "requestId" -> {
                String requestId = scanString();
                command.setRequestId(requestId == null ? "" : requestId);
                yield requestId != null;
            }
            case "operation" -> scanOperation();
            case "seats" -> scanSeats();
            case "owner" -> command.setOwner(scanNumber()).getOwner() >= 0;
            case "ttlMs" -> command.setTtlMs(scanNumber()).getTtlMs() >= 0;
            case null, default -> false;
        };
    }

    private boolean scanOperation() {
        String name = scanString();
        for (Operation operation : OPERATIONS) {
            if (operation.name().equalsIgnoreCase(name)) {
                command.setOperation(operation);
                return true;
            }
        }
        return false;
    }

    private boolean scanSeats() {
        if (!skipToken('[')) {
            return false;
        }
        do {
            long seat = scanNumber();
            if (seat < 0 || seat > Integer.MAX_VALUE) {
                return false;
            }
            command.addSeats((int) seat);
        } while (skipToken(','));
        return skipToken(']');
    }

    /** Returns null unless a string of printable ASCII without a backslash follows. */
    private @Nullable String scanString() {
        if (!skipToken('"')) {
            return null;
        }
        for (int start = position; position < json.length && json[position] >= ' ' && json[position] != '\\'; ) {
            if (json[position++] == '"') {
                return new String(json, start, position - 1 - start, ISO_8859_1);
            }
        }
        return null;
    }

    /** Returns a negative value unless digits without a leading zero follow that fit a long. */
    private long scanNumber() {
        skipWhitespace();
        int start = position;
        long number = 0;
        while (position < json.length
                && position - start < MAX_DIGITS
                && json[position] >= '0'
                && json[position] <= '9') {
            // With 19 digits, an overflow gives a negative value.
            number = 10 * number + json[position++] - '0';
        }
        return position == start || (json[start] == '0' && position > start + 1) ? -1 : number;
    }

    private boolean skipToken(char token) {
        skipWhitespace();
        boolean isNext = position < json.length && json[position] == token;
        position += isNext ? 1 : 0;
        return isNext;
    }

    private void skipWhitespace() {
        while (position < json.length && " \t\r\n".indexOf(json[position]) >= 0) {
            position++;
        }
    }
}
