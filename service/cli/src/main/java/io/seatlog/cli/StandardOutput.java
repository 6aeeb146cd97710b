package io.seatlog.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Standard output, with the cause of a failed write, which {@link PrintStream} discards. */
final class StandardOutput extends FileOutputStream {
    private volatile @Nullable IOException failure;

    private StandardOutput() {
        super(FileDescriptor.out);
    }

    static StandardOutput installStream() {
        var output = new StandardOutput();
        System.setOut(new PrintStream(output, true, System.out.charset()));
        return output;
    }

    /** A closed pipe is no failure: its reader, such as {@code head}, has read what it needs. */
    Optional<String> findFailure() {
        return Optional.ofNullable(failure).map(IOException::getMessage).filter(cause -> !cause.equals("Broken pipe"));
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        try {
            super.write(bytes, offset, length);
        } catch (IOException exception) {
            failure = exception;
            throw exception;
        }
    }
}
