package io.seatlog.cli;

import io.seatlog.server.feed.QueryParameters;
import io.seatlog.server.submission.InvalidInputException;
import java.time.Instant;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a time like the HTTP API. */
final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
        try {
            return Instant.ofEpochMilli(QueryParameters.parseTimeMillis("the time", text));
        } catch (InvalidInputException exception) {
            throw new TypeConversionException(exception.getProtoMessage());
        }
    }
}
