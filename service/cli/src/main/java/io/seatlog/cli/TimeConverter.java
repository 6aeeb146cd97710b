package io.seatlog.cli;

import io.seatlog.cli.imports.OffsetTimes;
import io.seatlog.server.feed.QueryParameters;
import io.seatlog.server.submission.InvalidInputException;
import java.time.Instant;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a time like the HTTP API, or like an import. */
final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
        try {
            return Instant.ofEpochMilli(QueryParameters.parseTimeMillis(
                    "the time",
                    OffsetTimes.parseTime(text).map(Instant::toString).orElse(text)));
        } catch (InvalidInputException exception) {
            throw new TypeConversionException(exception.getProtoMessage());
        }
    }
}
