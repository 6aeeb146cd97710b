package io.seatlog.cli;

import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Rejects "-", by which other programs mean standard input or output, so that it creates no file of that name. */
final class PathConverter implements ITypeConverter<Path> {
    @Override
    public Path convert(String text) {
        if (text.equals("-")) {
            throw new TypeConversionException(
                    "'-' is not supported: expected a path, not standard input or output. Write ./- for that name");
        }
        return Path.of(text);
    }
}
