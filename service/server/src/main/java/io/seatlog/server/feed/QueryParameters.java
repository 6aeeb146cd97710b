package io.seatlog.server.feed;

import static io.seatlog.server.submission.InvalidInputException.quoteText;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.seatlog.server.submission.InvalidInputException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the text of the feed's parameters, from a URL or the command line. */
public final class QueryParameters {
    private QueryParameters() {}

    /** Accepts Unix milliseconds, or ISO 8601 with an offset. */
    public static long parseTimeMillis(String name, String text) throws InvalidInputException {
        try {
            Long millis = Longs.tryParse(text);
            // A URL turns the plus sign of an offset into a space.
            long timeMillis = millis != null
                    ? millis
                    : OffsetDateTime.parse(text.replace(' ', '+')).toInstant().toEpochMilli();
            FeedQueries.checkTime(name, timeMillis);
            return timeMillis;
        } catch (DateTimeParseException | ArithmeticException _) {
            throw new InvalidInputException(
                    name, quoteText(text), "Unix milliseconds or a time such as 2027-01-06T07:31:42Z");
        }
    }

    static long parseNumber(String name, String text, long minimum, long maximum) throws InvalidInputException {
        Long value = Longs.tryParse(text);
        if (value == null || value < minimum || value > maximum) {
            throw new InvalidInputException(name, quoteText(text), "an integer from " + minimum + " to " + maximum);
        }
        return value;
    }

    /** Returns an empty list for null. */
    static List<Long> parseNumbers(String name, @Nullable String text, long minimum, long maximum)
            throws InvalidInputException {
        List<Long> values = new ArrayList<>();
        if (text != null) {
            for (String element : Splitter.on(',').trimResults().split(text)) {
                values.add(parseNumber(name, element, minimum, maximum));
            }
        }
        return values;
    }
}
