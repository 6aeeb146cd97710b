package io.seatlog.config;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Makes the error messages about a user's files specific. */
public final class FileErrors {
    private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Z}&&[^ ]]");

    private FileErrors() {}

    /** A failed write reports only its reason, such as "No space left on device". */
    public static IOException addPath(IOException exception, Path file) {
        return exception instanceof FileSystemException
                ? exception
                : new IOException("cannot write " + file + ": " + exception.getMessage(), exception);
    }

    /** Replaces each character that a terminal would hide or act on, such as a no-break space, by its code point. */
    public static String escapeInvisibleCharacters(String text) {
        return INVISIBLE_CHARACTER
                .matcher(text)
                .replaceAll(match -> "<U+%04X>".formatted(match.group().codePointAt(0)));
    }
}
